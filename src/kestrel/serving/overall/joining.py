"""Joins the partitions' parts into windows of the whole network. Pure."""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import repeat
from operator import itemgetter
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import astuple

from kestrel import limits
from kestrel.cursors import join_positions
from kestrel.errors import Invalid
from kestrel.serving.overall.messages import Share
from kestrel.serving.render import Label, Tally, Watermark, with_other

T = TypeVar("T")

OPENING = b'{"all":true'
MEMBER = "advertisers"
_KINDS = "provisional", "exact"


class Joined(Watermark, frozen=True):
    """It is no newer than any partition's, and its floors are no lower."""

    positions: tuple[int, ...] = ()

    @property
    def cursor(self) -> str:
        return join_positions(self.positions)


def join_marks(marks: Sequence[Watermark], waited_s: Sequence[float]) -> Joined:
    """`waited_s` is the time that has passed since each was taken."""
    ages = [mark.age_ms + 1000 * each for mark, each in zip(marks, waited_s, strict=True) if mark.age_ms is not None]
    floor, positions = max(mark.floor for mark in marks), tuple(mark.position for mark in marks)
    time = max(mark.time for mark in marks)
    return Joined(
        sum(positions),
        time,
        min(mark.exact_until for mark in marks),
        floor,
        max(ages) if len(ages) == len(marks) else None,
        replayed_through=min(mark.replayed_through for mark in marks),
        lag_ms=time - min(mark.as_of for mark in marks),
        without_records=max(mark.floor + mark.without_records for mark in marks) - floor,
        positions=positions,
    )


def join_windows(parts: Sequence[Sequence[Share]], ends: Sequence[int]) -> list[tuple[Label, bytes]]:
    """Each partition's shares of the same windows, column by column.

    It gives each window's label, and its JSON from the value of `advertisers` up to its last brace.
    """
    starts, exact, closed, versions, own_epochs, incomplete, texts, others = _columns(parts)
    epochs, kinds = [*map(_all_epochs, _by_window(own_epochs))], map(_KINDS.__getitem__, map(all, _by_window(exact)))
    about = (
        map(all, _by_window(closed)),
        map(sum, _by_window(versions)),
        map(itemgetter(-1), epochs),
        repeat(None),
        repeat(None),
    )
    labels = map(Label, starts[0], ends, kinds, *about, epochs, map(any, _by_window(incomplete)), _by_window(versions))
    *counts, types = _columns(others)
    if any(map(any, types)):
        totals = [sum(each, Tally()) for each in _by_window(others)]
    else:
        totals = [*map(Tally, *(map(sum, _by_window(each)) for each in counts))]
    listed = (b"{%b}" % b",".join(filter(None, each)) for each in _by_window(texts))
    return [*zip(labels, map(with_other, listed, totals), strict=True)]


def _columns(parts: Sequence[Sequence[Struct]]) -> Iterator[tuple[tuple[Any, ...], ...]]:
    """For each field, each partition's values."""
    return zip(*(zip(*map(astuple, part), strict=True) for part in parts), strict=True)


def _by_window(column: Sequence[Sequence[T]]) -> Iterator[tuple[T, ...]]:
    return zip(*column, strict=True)


@lru_cache(256)
def _all_epochs(own: tuple[tuple[int, ...], ...]) -> tuple[int, ...]:
    return tuple(sorted(set().union(*own)))


def as_json(label: Label, counts: bytes) -> bytes:
    return b"%b%b}" % (label.opening(MEMBER), counts)


def most_windows(advertisers: int) -> int:
    return min(limits.WINDOWS_IN_ANSWER, limits.NETWORK_ROWS // max(1, advertisers))


def check_size(advertisers: int, windows: int) -> None:
    if advertisers * windows > limits.NETWORK_ROWS:
        raise Invalid(
            f"{advertisers:,} advertisers in {windows:,} windows are over the limit of {limits.NETWORK_ROWS:,} counts; "
            f"ask for top={limits.NETWORK_ROWS // windows} or less, a shorter range or a longer step"
        )
