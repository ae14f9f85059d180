"""Decides whether the cluster takes a claim, and what it then stores. Pure."""

from collections import defaultdict
from collections.abc import Container, Iterator, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.errors import Conflict, Invalid
from kestrel.levels import trimmed
from kestrel.limits import MIB
from kestrel.sources.wire import SPAN, TIME_BITS, Claim, Source
from kestrel.times import format_time

STORED_BYTES = 16 * MIB
"""For all sources together, since each checkpoint of their partition holds them."""

decode = msgspec.msgpack.Decoder(Source).decode

_Intervals = NDArray[np.uint64]
"""A row for each interval: its first value, its last value, and the index of its source."""


def encode(source: Source) -> bytes:
    return msgspec.msgpack.encode(trimmed(source))


def changes_for(claim: Claim, stored: Mapping[str, bytes], upgraded: int, oldest: int) -> dict[str, bytes] | None:
    """The values to store, where an empty one deletes. None if another import has changed one of the sources.

    `upgraded` is when the cluster began to record sources, and events before `oldest` have expired.
    """
    known = {name: decode(value) for name, value in stored.items()}
    changed, shared = {}, {}
    for name, source in claim.sources.items():
        old, new = known[name].fingerprint if name in known else None, source.fingerprint
        is_sole = bool(old and claim.run and known[name].sole_run == claim.run)
        if new == old:
            if known[name].sole_run and not is_sole:
                shared[name] = replace(known[name], sole_run=b"")
            continue
        if new.version != (old.version if old else 0) + 1 or (claim.frees and not is_sole):
            return None
        if old and (new.salt != old.salt or new.first_rows[0] != old.first_rows[0] or new.rows < old.rows):
            raise Invalid(f"the source {name!r} must keep its rows and their ids; use `kestrel import`")
        changed[name] = replace(source, grew_into=known[name].grew_into if old else (), sole_run=claim.run)
    if added := {name: source for name, source in changed.items() if name not in known}:
        may_be_old = any(source.first < upgraded for source in added.values())
        _check_upgrade(added, upgraded)
        _check_first_rows(added, known, _remedy(may_be_old))
        _check_spans(added, known, claim, _remedy(may_be_old))
    if not claim.frees:
        grown = {name: source for name, source in changed.items() if name in known}
        _check_growth({name: _during(each, claim.new_times.get(name)) for name, each in grown.items()}, known, claim)
    changed |= _with_overlaps({name: each for name, each in changed.items() if name in known}, known, claim)
    changed |= shared
    values = {name: encode(source) for name, source in changed.items()}
    return values | _room(known | changed, {**stored, **values}, oldest, claim.sources)


def newer(copies: Mapping[str, bytes], stored: Mapping[str, bytes], oldest: int) -> dict[str, bytes]:
    """The values to store, so that no source is older than its copy."""

    def version(value: bytes | None) -> int:
        return decode(value).fingerprint.version if value else 0

    values = {name: value for name, value in copies.items() if version(value) > version(stored.get(name))}
    merged = {**stored, **values}
    return values and values | _room({name: decode(value) for name, value in merged.items()}, merged, oldest, values)


def _remedy(may_be_old: bool) -> str:
    if may_be_old:  # A new salt would count the rows that were imported before again.
        return "If it is another file, put only the rows that were never imported into a source with an --id-salt"
    return "If it holds other events, import it with an --id-salt of its own"


def _check_first_rows(added: dict[str, Source], known: dict[str, Source], remedy: str) -> None:
    names_by_salt = defaultdict[bytes, dict[bytes, str]](dict)
    for name, source in (known | added).items():
        salt = source.fingerprint.salt
        for row in source.fingerprint.first_rows:
            alike = names_by_salt[row]
            if name in added and (other := alike.get(salt) if salt else next(iter(alike.values()), None)):
                raise Conflict(
                    f"the new source {name!r} has the same first row as the source {other!r}. If it is a version of "
                    f"that file, import it alone with --source {other!r}. {remedy}"
                )
            alike[salt] = name


def _check_spans(added: dict[str, Source], known: dict[str, Source], claim: Claim, remedy: str) -> None:
    salts = {source.fingerprint.salt for source in added.values()}
    others = {
        name: source
        for name, source in known.items()
        if name not in claim.sources and (b"" in salts or source.fingerprint.salt in salts)
    }
    if pair := _overlapping([*added.values()], [*others.values()]):
        name, other = [*added][pair[0]], [*others][pair[1]]
        raise Conflict(
            f"the new source {name!r} overlaps the source {other!r} in time, for an advertiser that both have. If it "
            f"is a version of that file, import it alone with --source {other!r}. {remedy}"
        )


def _during(source: Source, times: tuple[int, int] | None) -> Source:
    if times is None:
        return source
    spans = np.frombuffer(source.spans, SPAN).copy()
    spans["first"], spans["last"] = np.maximum(spans["first"], times[0]), np.minimum(spans["last"], times[1])
    return replace(source, first=times[0], last=times[1], spans=spans[spans["first"] <= spans["last"]].tobytes())


def _may_overlap(name: str, other: str, known: dict[str, Source]) -> bool:
    """Whether the two surely overlap already, as files of one command do. A widened span proves nothing."""
    ours, theirs = known[name], known[other]
    is_undeclared = other in ours.grew_into or name in theirs.grew_into
    return bool(ours.spans and theirs.spans and not is_undeclared and _overlapping([ours], [theirs]))


def _check_growth(grown: dict[str, Source], known: dict[str, Source], claim: Claim) -> None:
    """`grown` spans only the new rows. Sources of different salts, or of one command, were declared to differ."""
    for name, other in _undeclared(grown, known.keys() - claim.sources.keys() - {*claim.apart_from}, known):
        raise Conflict(
            f"the source {name!r} has grown to overlap the source {other!r} in time, for an advertiser "
            "that both may have. If that source's rows were appended to it, remove them. If the two hold different "
            f"events, pass --apart-from {other!r}"
        )


def _with_overlaps(grown: dict[str, Source], known: dict[str, Source], claim: Claim) -> dict[str, Source]:
    """Notes each overlap that `_may_overlap` would otherwise take for one that came about in one command."""
    rivals = {name for name, source in known.items() if source.spans and name not in claim.sources}
    met = {name: {*source.grew_into} for name, source in grown.items()}
    for name, other in _undeclared({name: each for name, each in grown.items() if each.spans}, rivals, known):
        met[name].add(other)
    return {name: replace(each, grew_into=tuple(sorted(met[name] & known.keys()))) for name, each in grown.items()}


def _undeclared(sources: dict[str, Source], rivals: set[str], known: dict[str, Source]) -> Iterator[tuple[str, str]]:
    """Each of these sources with each rival of its salt that it overlaps, unless the two may overlap."""

    def pairs(ours: list[str], theirs: list[str]) -> Iterator[tuple[str, str]]:
        if not (theirs and _overlapping([sources[name] for name in ours], [known[name] for name in theirs])):
            return
        if len(ours) > len(theirs):
            for half in ours[::2], ours[1::2]:
                yield from pairs(half, theirs)
        elif len(theirs) > 1:
            for half in theirs[::2], theirs[1::2]:
                yield from pairs(ours, half)
        elif not _may_overlap(ours[0], theirs[0], known):
            yield ours[0], theirs[0]

    sides = sources, sorted(rivals)
    for salt in {source.fingerprint.salt for source in sources.values()}:
        yield from pairs(*([name for name in names if known[name].fingerprint.salt == salt] for names in sides))


def _check_upgrade(added: dict[str, Source], upgraded: int) -> None:
    for name, source in added.items():
        if source.first < upgraded and not source.fingerprint.salt:
            raise Conflict(
                f"the new source {name!r} has events from before the cluster's upgrade at {format_time(upgraded)}, "
                "and earlier releases recorded no sources. If no version of the file was ever imported, pass "
                "--id-salt NAME. If one was, put only the rows that were never imported into a new file with a salt"
            )


def _overlapping(ours: list[Source], theirs: list[Source]) -> tuple[int, int] | None:
    """The indexes of two sources whose spans overlap for an advertiser."""
    our_wholes, their_wholes = (_whole_spans(each) for each in (ours, theirs))
    our_spans, their_spans = (np.frombuffer(b"".join(each.spans for each in side), SPAN) for side in (ours, theirs))
    shared = np.intersect1d(our_spans["advertiser"], their_spans["advertiser"])
    return (
        _meeting(_in_a_row(ours, our_spans, shared), _in_a_row(theirs, their_spans, shared))
        or _meeting(our_wholes[[not each.spans for each in ours]], their_wholes)
        or _meeting(our_wholes, their_wholes[[not each.spans for each in theirs]])
    )


def _whole_spans(sources: list[Source]) -> _Intervals:
    return np.array([(each.first, each.last, index) for index, each in enumerate(sources)], np.uint64).reshape(-1, 3)


def _in_a_row(sources: list[Source], spans: NDArray[np.void], advertisers: NDArray[np.uint64]) -> _Intervals:
    """Moves each of these advertisers' spans to a range of numbers of its own, so that one search serves them all."""
    owners = np.arange(len(sources), dtype=np.uint64).repeat([len(each.spans) // SPAN.itemsize for each in sources])
    offsets = np.searchsorted(advertisers, spans["advertiser"]).astype(np.uint64) << np.uint64(TIME_BITS)
    intervals: _Intervals = np.stack([offsets + spans["first"], offsets + spans["last"], owners], axis=1)
    return intervals[np.isin(spans["advertiser"], advertisers)]


def _meeting(ours: _Intervals, theirs: _Intervals) -> tuple[int, int] | None:
    if not len(theirs):
        return None
    theirs = theirs[np.argsort(theirs[:, 0])]
    # For each of ours, the first of theirs that ends late enough. If that one begins too late, so do all after it.
    candidates = np.searchsorted(np.maximum.accumulate(theirs[:, 1]), ours[:, 0])
    meeting = np.flatnonzero(candidates < np.searchsorted(theirs[:, 0], ours[:, 1], "right"))
    return (int(ours[meeting[0], 2]), int(theirs[candidates[meeting[0]], 2])) if len(meeting) else None


def _room(sources: dict[str, Source], values: dict[str, bytes], oldest: int, kept: Container[str]) -> dict[str, bytes]:
    """The changes that keep within `STORED_BYTES`, beginning with the oldest events.

    A source whose events have all expired is forgotten. Any other keeps only one span for all advertisers, which can
    only refuse more new sources.
    """
    excess, changes = sum(len(name) + len(value) for name, value in values.items()) - STORED_BYTES, {}
    for name in sorted(sources, key=lambda name: sources[name].last):
        if excess <= 0:
            break
        if sources[name].last < oldest and name not in kept:
            changes[name] = b""
            excess -= len(name) + len(values[name])
        elif sources[name].spans:
            changes[name] = encode(replace(sources[name], spans=b""))
            excess -= len(values[name]) - len(changes[name])
    if excess > 0:
        raise Conflict(
            f"the cluster has no room to remember {len(sources):,} sources, until the events of some expire. "
            "Join small files into one, or give the rows ids"
        )
    return changes
