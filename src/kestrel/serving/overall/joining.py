"""Joins the partitions' parts into windows of the whole network. Pure."""

from collections.abc import Sequence

from msgspec.structs import astuple

from kestrel import limits
from kestrel.cursors import join_positions
from kestrel.errors import Invalid
from kestrel.serving.overall.messages import Share
from kestrel.serving.render import Label, Tally, Watermark, with_other

OPENING = b'{"all":true'
MEMBER = "advertisers"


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


def join_window(parts: Sequence[Share], end: int) -> tuple[Label, bytes]:
    """Its label, and its JSON from the value of `advertisers` up to its last brace."""
    starts, exact, closed, versions, own_epochs, incomplete, texts, others = zip(*map(astuple, parts), strict=True)
    epochs, kind = tuple(sorted(set().union(*own_epochs))), "exact" if all(exact) else "provisional"
    label = Label(
        starts[0], end, kind, all(closed), sum(versions), epochs[-1], None, None, epochs, any(incomplete), True
    )
    *counts, types = zip(*map(astuple, others), strict=True)
    other = sum(others, Tally()) if any(types) else Tally(*map(sum, counts))  # type: ignore[arg-type]
    return label, with_other(b"{%b}" % b",".join(filter(None, texts)), other)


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
