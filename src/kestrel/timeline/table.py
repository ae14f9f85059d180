"""A timeline's files by name, and also by kind and day, since a full-size partition has tens of thousands."""

from __future__ import annotations

import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from operator import attrgetter
from typing import Any, NoReturn, TypeVar, cast

import msgspec

from kestrel.counting.shares import Share, overlap
from kestrel.settings import DAY_MINUTES
from kestrel.timeline.files import FileRef

T = TypeVar("T")

FILES_AT_ONCE = 1024
"""Looking at that many takes a node's loop a millisecond or two."""
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[FileRef]).decode


class Day:
    """The files of one kind that begin on one day."""

    def __init__(self) -> None:
        self.files: dict[str, FileRef] = {}
        self.summaries: dict[object, Any] = {}
        self.end = 0
        """None of its files ends later."""

    def summary(self, summarise: Callable[[Iterable[FileRef]], T]) -> T:
        """Remembered until the day's files change, so `summarise` must depend on nothing else."""
        if summarise not in self.summaries:
            self.summaries[summarise] = summarise(self.files.values())
        return cast(T, self.summaries[summarise])


class FileTable(dict[str, FileRef]):
    def __init__(self, files: Mapping[str, FileRef]) -> None:
        super().__init__(files)
        self._days: dict[str, dict[int, Day]] = {}
        self.removed: list[str] = []
        """The names deleted since somebody last cleared this."""
        self._size = 0
        for file in files.values():
            self._index(file.name, file)
        # Now, while the files are in the processor's cache, and not in a new leader's first moments.
        for day in self.days():
            day.summary(_on_disks)

    def __setitem__(self, name: str, file: FileRef) -> None:
        if (old := self.get(name)) and self._day_of(old) is not self._day_of(file):
            del self[name]
        super().__setitem__(name, file)
        self._index(name, file)

    def _index(self, name: str, file: FileRef) -> None:
        day = self._day_of(file)
        self._size += file.size - (day.files[name].size if name in day.files else 0)
        day.files[name], day.end = file, max(day.end, file.end)
        day.summaries.clear()

    def __delitem__(self, name: str) -> None:
        day = self._day_of(file := super().pop(name))
        del day.files[name]
        self._size -= file.size
        self.removed.append(name)
        day.summaries.clear()
        if not day.files:
            del self._days[file.kind][file.start // DAY_MINUTES]
        if not self._days[file.kind]:  # Or it would keep its place in the order, which a checkpoint doesn't record.
            del self._days[file.kind]

    def pop(self, name: str) -> FileRef:  # type: ignore[override]
        file = self[name]
        del self[name]
        return file

    def __reduce__(self) -> tuple[type, tuple[dict[str, FileRef]]]:
        return dict, (dict(self),)

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise TypeError("a file table is changed one item at a time")

    update = popitem = setdefault = clear = __ior__ = _refuse

    def days(self, *kinds: str) -> Iterator[Day]:
        """Of those kinds, or of all."""
        for kind in kinds or self._days:
            yield from self._days.get(kind, {}).values()

    def summarise_some(self, summarise: Callable[[Iterable[FileRef]], object], *kinds: str) -> bool:
        """Works out a few of the summaries that are lacking. Returns whether every day has it now."""
        room = FILES_AT_ONCE
        for day in self.days(*kinds):
            if summarise not in day.summaries:
                if room <= 0:
                    return False
                day.summary(summarise)
                room -= len(day.files)
        return True

    def add_day(self, packed: bytes) -> None:
        """Takes what `pack` has made of a day that this table lacks."""
        files = _decode(zlib.decompress(packed))
        day = self._day_of(files[0])
        day.files, day.end = {file.name: file for file in files}, max(file.end for file in files)
        day.summaries = {pack: packed, _on_disks: _on_disks(files)}
        self._size += sum(file.size for file in files)
        dict.update(self, day.files)

    def ending_by(self, minute: int) -> list[FileRef]:
        early = (day for days in self._days.values() for number, day in days.items() if number * DAY_MINUTES <= minute)
        return [file for day in early for file in day.files.values() if file.end <= minute]

    def select(self, kind: str, start: int, end: int) -> list[FileRef]:
        """In the order in which they were published."""
        days = self._days.get(kind, {})
        near = sorted(number for number, day in days.items() if start < day.end and number * DAY_MINUTES < end)
        found = [
            file for number in near for file in days[number].files.values() if file.start < end and start < file.end
        ]
        found.sort(key=attrgetter("version"))
        return found

    def search(self, kind: str, overlaps: Callable[[int, int], bool], share: Share | None) -> list[FileRef]:
        """`select`, for scattered minutes and the ids of one share. It looks at no file of another day or share."""
        near = (
            day for number, day in sorted(self._days.get(kind, {}).items()) if overlaps(number * DAY_MINUTES, day.end)
        )
        alike = (files for day in near for own, files in day.summary(_by_share).items() if overlap(own, share))
        found = [file for files in alike for file in files if overlaps(file.start, file.end)]
        return sorted(found, key=attrgetter("version"))

    def size(self) -> int:
        return self._size

    def on_disks(self) -> list[FileRef]:
        return [file for day in self.days() for file in day.summary(_on_disks)]

    def _day_of(self, file: FileRef) -> Day:
        days, number = self._days.setdefault(file.kind, {}), file.start // DAY_MINUTES
        return days.get(number) or days.setdefault(number, Day())


def pack(files: Iterable[FileRef]) -> bytes:
    return zlib.compress(_encode(list(files)), 1)


def _by_share(files: Iterable[FileRef]) -> dict[Share | None, list[FileRef]]:
    found = defaultdict(list)
    for file in files:
        found[file.share].append(file)
    return found


def _on_disks(files: Iterable[FileRef]) -> list[FileRef]:
    return [file for file in files if not file.bucket]
