"""The files of block lists that epochs name, and the minutes that depend on one."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from kestrel.counting.epoch import LISTS, Epoch, Schedule, StoredList
from kestrel.counting.schedule import epoch_ranges
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import Absence
from kestrel.timeline.files import FileRef


def file_of(stored: StoredList) -> FileRef:
    """Only the partition's timeline knows its holders."""
    return FileRef(stored.name, "list", stored.size, stored.checksum, stored.values, 0, 0)


def lists_of(epochs: Iterable[Epoch]) -> dict[str, StoredList]:
    """By file name, for any minute."""
    return {each.name: each for epoch in epochs for _, piece in epoch.pieces() for each in piece.lists.values()}


def absence_of(file: FileRef, schedule: Schedule, floor: int) -> Absence:
    """From the first minute that is counted under the list to the last. It has no end while the list is in force."""
    minutes = [
        minute
        for low, high, epoch in epoch_ranges(schedule, floor, END_OF_TIME)
        for start, end, piece in epoch_ranges(epoch.pieces(), low, high)
        if any(each.name == file.name for each in piece.lists.values())
        for minute in (start, end)
    ]
    return Absence(file, min(minutes, default=0), max(minutes, default=0))


def forgetting(schedule: Schedule, floor: int) -> list[tuple[int, Epoch]]:
    """Without the values of the short lists that apply only to minutes before the floor."""

    def forget(epoch: Epoch, end: int) -> Epoch:
        earlier = tuple((until, forget(piece, min(until, end))) for until, piece in epoch.earlier)
        rules = epoch.rules
        if end <= floor and any(getattr(rules, rule) for rule in LISTS):
            # Invoices compare epochs. A value that no other has tells them that this one may have blocked anything.
            unknown = {"block_publishers": (f"the expired lists of epoch {epoch.number}",)}
            rules = replace(rules, **(dict.fromkeys(LISTS, ()) | unknown))
        is_same = rules == epoch.rules and earlier == epoch.earlier
        return epoch if is_same else replace(epoch, rules=rules, earlier=earlier)

    ends = [*(first for first, _ in schedule[1:]), END_OF_TIME]
    return [(first, forget(epoch, end)) for (first, epoch), end in zip(schedule, ends, strict=True)]


def without(schedule: Schedule, names: Collection[str]) -> Schedule:
    """As if these lists were empty."""

    def bare(epoch: Epoch) -> Epoch:
        lists = {rule: each for rule, each in epoch.lists.items() if each.name not in names}
        return replace(epoch, lists=lists, earlier=tuple((until, bare(piece)) for until, piece in epoch.earlier))

    return [(first, epoch if epoch.list_files().isdisjoint(names) else bare(epoch)) for first, epoch in schedule]
