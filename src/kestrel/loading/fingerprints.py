"""Compares a file with what the cluster remembers of its source, and makes the source's next fingerprint.

A row is *taken* once an import has recorded that it will send it. A taken row may never change. Every other row has
never been saved, so it may be mended. The hashes here are stored, so they must be the same in every release.
"""

import dataclasses
import zlib
from hashlib import sha256
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.counting.text import Text, hash_keys
from kestrel.errors import Conflict, Invalid
from kestrel.loading.jsonrows import damaged
from kestrel.loading.mapping import REQUIRED, Mapping
from kestrel.loading.measures import fitted
from kestrel.loading.rowids import RowIds, numbers_in, unhashed
from kestrel.loading.rows import Events, Integers, Mask, Reject, Rows
from kestrel.loading.source import FilePart
from kestrel.names import partition_of
from kestrel.sources import wire
from kestrel.sources.wire import BEGUN_WITH_COPIES, BLOCKS, REJECTED_BYTES, SPAN, TIME_BITS, Answer, Fingerprint
from kestrel.times import format_time

Hashes = NDArray[np.uint64]

_FIXED_FLAGS = ("--set", "--tz", "--shift")
"""Other flags may change, as long as the events of the taken rows don't. That is one way to mend rejected rows."""
_HEADER = "header"


class Hashed(NamedTuple):
    """Columns with an entry for each valid event of a part."""

    lines: Integers
    places: Integers
    """Its index among the events to send, if it is one of them."""
    indexes: Integers
    """Of its row among the file's, from 0."""
    rows: Hashes
    events: Hashes
    advertisers: Hashes
    times: Integers
    partitions: Integers
    is_new: Mask
    """Whether this import takes it, and no earlier one has."""


def hashed(part: FilePart, answer: Answer, was_taken: Mask) -> tuple[Events, Hashed]:
    """Also returns the events to send. It rejects those that the cluster would, so that their rows aren't taken."""
    events, batch, mapping = part.convert(), part.batch, part.source.mapping
    decoded = events.decoded(mapping.added_types)
    columns, valid, numbers = decoded.columns, decoded.indexes, numbers_in(decoded.text("id"))
    rows = hash_keys(*(Text.from_arrow(decoded.text(name)) for name in REQUIRED))[:, 0]
    if isinstance(batch, Rows) and (others := unhashed(batch)) is not None:
        rows = rows + others[numbers - part.last_line - 1]
    clock, is_old, is_new = format_time(answer.clock), columns.time < answer.oldest, columns.time > answer.newest
    too_old = dict.fromkeys(valid[is_old].tolist(), f"time is older than retention, by the cluster's clock, {clock}")
    too_new = dict.fromkeys(valid[is_new].tolist(), f"time is in the future, by the cluster's clock, {clock}")
    is_own_digest = isinstance(batch, Rows) and mapping.reads == "table" and mapping.is_own_digest(batch.names)
    json = (events if is_own_digest else part.under(dataclasses.replace(mapping, for_digest=True))).json
    whole, advertisers = hash_keys(Text.from_arrow(json))[valid, 0], hash_keys(columns.text("advertiser"))[:, 0]
    events, flawed = fitted(events, mapping, part.flaws, part.source.survey)
    is_known = _among(was_taken, numbers - 1)
    misnamed = damaged(events, mapping) if flawed and is_known.any() else {}
    for index in valid[is_known & (np.isin(events.lines[valid], [*part.flaws]) | np.isin(valid, [*misnamed]))].tolist():
        flawed.pop(index, None)  # It is too late to mend the row. An unread amount needs only a flag, so that stays.
    # With --click-column a row has two events. It is taken or rejected whole, or its click could never be mended.
    flaws = {int(numbers[at]): flawed[int(valid[at])] for at in np.flatnonzero(np.isin(valid, [*flawed]))}
    is_flawed = np.isin(numbers, [*flaws])
    flawed = dict(zip(valid[is_flawed].tolist(), map(flaws.__getitem__, numbers[is_flawed].tolist()), strict=True))
    reasons = decoded.reasons | too_old | too_new | flawed
    homes = partitions_of(decoded.text("advertiser"), answer.partitions or 1)
    is_new, places = ~(is_known | np.isin(valid, [*reasons])), valid - np.searchsorted(sorted(reasons), valid)
    found = Hashed(events.lines[valid], places, numbers - 1, rows, whole, advertisers, columns.time, homes, is_new)
    return events.without(reasons), found


def partitions_of(advertisers: pa.Array, count: int) -> Integers:
    names = advertisers.dictionary_encode()
    homes = np.array([partition_of(name, count) for name in names.dictionary.to_pylist()], np.int64)
    return homes.take(np.asarray(names.indices))


def _among(taken: Mask, indexes: Integers) -> Mask:
    is_among = indexes < len(taken)
    is_among[is_among] = taken[indexes[is_among]]
    return is_among


class _Digest:
    """Sums of hashes. Each hash covers its row's number, so the sums depend on the order of the rows."""

    def __init__(self, rows: int = 0) -> None:
        self.block_rows = 1
        self.blocks = np.zeros(BLOCKS, "<u8")
        self.events = np.zeros(1, "<u8")
        self.cover(rows)

    def cover(self, rows: int) -> None:
        while BLOCKS * self.block_rows < rows:
            self.blocks = np.append(self.blocks[::2] + self.blocks[1::2], np.zeros(BLOCKS // 2, "<u8"))
            self.block_rows *= 2

    def add(self, part: Hashed, which: Mask) -> None:
        indexes = part.indexes[which]
        self.cover(int(indexes.max(initial=0)) + 1)
        np.add.at(self.blocks, indexes // self.block_rows, part.rows[which])
        self.events += part.events[which].sum()


class Comparison:
    """Of one file, whose parts are added in any order. It raises `Conflict` if the file differs from its source."""

    def __init__(self, known: Fingerprint | None, mapping: Mapping) -> None:
        self._known = known
        self._notes = {} if known and BEGUN_WITH_COPIES not in known.flags else {BEGUN_WITH_COPIES: b""}
        self.homes = set[int]()
        """The partitions of the taken rows."""
        self._sends_dropped = mapping.drop_unmapped and bool(mapping.renamed)
        """Then events may have columns that their digest lacks."""
        self._salt = b"" if mapping.id_salt is None else _digest_of(mapping.id_salt)
        self._flags = {flag: _digest_of(value) for flag, value in mapping.flags().items() if value}
        before = {flag: each for flag, each in known.flags.items() if flag.startswith("--")} if known else self._flags
        self._other_flags = sorted({flag for flag, _ in before.items() ^ self._flags.items()})
        if known and known.salt != self._salt:
            raise Conflict(f"it was imported with {'another' if known.salt else 'no'} --id-salt")
        for flag in _FIXED_FLAGS:
            if flag in self._other_flags:
                raise Conflict(f"it was imported with {'another' if flag in before else 'no'} {flag}")
        self.was_taken = _taken_by(known)
        self._taken = bytearray()
        """A byte for each row."""
        self._old, self._new = _Digest(len(self.was_taken)), _Digest()
        self._block_lines = np.zeros(BLOCKS, np.int64)
        """The line of each block's first row, if that was taken."""
        self._spans = np.zeros(0, SPAN)
        self._last_reject: Reject | None = None
        self.new_times: tuple[int, int] | None = None
        """The first and last of the rows that no earlier import took."""

    def add(self, part: Hashed, rejects: list[Reject]) -> None:
        was_taken = _among(self.was_taken, part.indexes)
        is_taken = was_taken | part.is_new
        self._old.add(part, was_taken)
        self._new.add(part, is_taken)
        self.homes.update(np.unique(part.partitions[is_taken]).tolist())
        blocks, places = np.divmod(part.indexes, self._old.block_rows)
        is_first = was_taken & (places == 0)
        self._block_lines[blocks[is_first]] = part.lines[is_first]
        self._taken_among(int(part.indexes.max(initial=-1)) + 1)[part.indexes[is_taken]] = True
        self._spans = _widened(self._spans, part.advertisers[is_taken], part.times[is_taken].astype(np.uint64))
        if len(times := np.append(part.times[part.is_new], np.array(self.new_times or (), np.int64))):
            self.new_times = int(times.min()), int(times.max())
        if rejects and (not self._last_reject or rejects[-1].line >= self._last_reject.line):
            self._last_reject = rejects[-1]

    def finish(self, ids: RowIds) -> wire.Source | None:
        """What the cluster must record before the file is sent. None if it is a new source with nothing to send."""
        known, taken = self._known, self._taken_among(ids.rows)
        if known:
            self._compare(known, taken)
            self._compare_headers(known, ids)
        if not taken.any():
            return None
        self._new.cover(ids.rows)
        first_rows = tuple(dict.fromkeys([ids.seed, ids.first_row]))
        digests = self._new.blocks.tobytes(), self._new.events.tobytes()
        flags = self._flags | self._notes | {_HEADER: _digest_of(ids.headers)}
        fingerprint = Fingerprint(1, first_rows, self._salt, flags, ids.rows, _rejected(taken), *digests)
        if known:
            is_same = np.array_equal(taken, self.was_taken)
            fingerprint = known if is_same else replace(fingerprint, version=known.version + 1)
        first, last = int(self._spans["first"].min()), int(self._spans["last"].max())
        return wire.Source(fingerprint, first, last, self._spans.tobytes())

    def _taken_among(self, rows: int) -> Mask:
        self._taken.extend(bytes(max(0, rows - len(self._taken))))
        return np.frombuffer(self._taken, np.bool_)

    def _compare(self, known: Fingerprint, taken: Mask) -> None:
        if len(taken) < known.rows:
            raise Conflict(f"it is shorter, with {len(taken):,} rows where the source has {known.rows:,}")
        if self._last_reject and len(taken) == known.rows and self.was_taken[-1] and not taken[-1]:
            line, reason = self._last_reject.line, self._last_reject.reason  # An editor may have cut the last line end.
            raise Conflict(f"line {line:,} was imported, and is now rejected: {reason}")
        flags = " or ".join(self._other_flags)
        if len(blocks := np.flatnonzero(self._old.blocks != np.frombuffer(known.blocks, "<u8"))):
            cause = f", or is changed by another {flags}" if flags else ""
            raise Conflict(f"{self._place_of(int(blocks[0]))} was imported, and has been edited or moved since{cause}")
        if flags and self._old.events.tobytes() != known.events:
            raise Conflict(f"another {flags} changes the events of rows that were imported")

    def _compare_headers(self, known: Fingerprint, ids: RowIds) -> None:
        noted = known.flags.get(_HEADER)  # The oldest sources have none.
        if not ids.headers or any(noted == _digest_of(ids.headers[: end + 1]) for end in range(len(ids.headers))):
            return
        if (noted and self._sends_dropped) or self._old.events.tobytes() != known.events:
            raise Conflict("its columns have other names than when its rows were imported")

    def _place_of(self, block: int) -> str:
        size, line = self._old.block_rows, self._block_lines[block]
        first, last = block * size + 1, min((block + 1) * size, len(self.was_taken))
        place = f"row {first:,}" + (f" (line {line:,})" if line else "")
        return place if first == last else f"{place} or another up to row {last:,}"


def without_rows(known: Fingerprint, indexes: Integers, rows: Hashes, events: Hashes) -> Fingerprint:
    """The next version, in which some rows are no longer taken. The arguments are as in `Hashed`."""
    taken, blocks = _taken_by(known), np.frombuffer(known.blocks, "<u8").copy()
    taken[indexes] = False
    np.subtract.at(blocks, indexes // _Digest(known.rows).block_rows, rows)
    whole = (np.frombuffer(known.events, "<u8") - events.sum()).tobytes()
    return replace(known, version=known.version + 1, rejected=_rejected(taken), blocks=blocks.tobytes(), events=whole)


def _rejected(taken: Mask) -> bytes:
    if len(rejected := zlib.compress(np.packbits(~taken).tobytes())) > REJECTED_BYTES:
        raise Invalid(f"{np.count_nonzero(~taken):,} rejected rows are too many for one source; see --dry-run")
    return rejected


def _digest_of(value: object) -> bytes:
    return sha256(msgspec.json.encode(value, order="sorted")).digest()[:8]


def _taken_by(known: Fingerprint | None) -> Mask:
    if known is None:
        return np.zeros(0, np.bool_)
    taken: Mask = np.unpackbits(np.frombuffer(zlib.decompress(known.rejected), np.uint8))[: known.rows] == 0
    return taken


def _widened(spans: NDArray[np.void], advertisers: Hashes, times: NDArray[np.uint64]) -> NDArray[np.void]:
    names, places = np.unique(np.append(spans["advertiser"], advertisers), return_inverse=True)
    first, last = np.full(len(names), 2**TIME_BITS, "<u8"), np.zeros(len(names), "<u8")
    np.minimum.at(first, places, np.append(spans["first"], times))
    np.maximum.at(last, places, np.append(spans["last"], times))
    return np.stack([names, first, last], axis=1).view(SPAN).ravel()
