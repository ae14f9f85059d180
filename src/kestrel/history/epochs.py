"""Which minutes each epoch governs."""

from collections.abc import Iterator

from kestrel.counting.epoch import Epoch, Schedule
from kestrel.settings import END_OF_TIME


def reigns(schedule: Schedule, start: int, end: int) -> Iterator[tuple[int, int, Epoch]]:
    """Cuts the minutes [start, end) where the epoch changes."""
    ends = [*(first for first, _ in schedule[1:]), END_OF_TIME]
    for (first, epoch), until in zip(schedule, ends, strict=True):
        if max(first, start) < min(until, end):
            yield max(first, start), min(until, end), epoch


def governed(schedule: Schedule, number: int, start: int, end: int) -> tuple[int, int]:
    """The part of [start, end) that an epoch governs, or (0, 0). An epoch's minutes are always consecutive."""
    return next(((low, high) for low, high, epoch in reigns(schedule, start, end) if epoch.number == number), (0, 0))
