"""Reads the log's files after a restart, and tells a torn last write from damage."""

import logging
import os
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec

from kestrel.errors import Unreadable
from kestrel.storage import disk
from kestrel.storage.wal import format
from kestrel.storage.wal.format import Frame, Head, Kind, Manifest, Mark, Segment, Slot

log = logging.getLogger(__name__)

Place = tuple[int, int]
"""A file's number and an offset in it."""


class UnreadableLog(Unreadable):
    def __init__(self, path: Path, error: OSError) -> None:
        self.path = path
        super().__init__(f"the log file {path} can't be read: {error.strerror}")


@dataclass
class Recovered:
    segments: list[Segment]
    next_number: int
    logs: dict[int, tuple[Head, list[Slot], list[Slot]]]
    """The head, the entries, and the remnant: the sound entries beyond a hole."""
    damaged: bool
    is_marked: bool
    """Whether the mark covers all that was found. If not, none of it may be acknowledged before the next commit."""
    is_mirrored: bool


def recover(directory: Path) -> Recovered:
    """Each partition gets its latest readable head, and the entries that follow from it without a gap.

    Raises `UnreadableLog` or `OSError` if it can't see all that is on the disk. It may then be tried again.
    """
    segments = _list(directory)
    found_mark = format.unpack_mark(marks := _read(directory / format.MARK_NAME, from_disk=True))
    mark = found_mark or Mark(0, 0)
    findings = _Findings()
    for segment in segments:
        path = directory / segment.name
        data = _read(path, from_disk=segment is segments[-1])
        frames, thinned, holes = format.scan(data, segment.salt)
        if segment is segments[-1]:  # It was never thinned, and a torn write can leave zeros too.
            thinned, holes = {}, [*holes, *thinned]
        segment.size = len(data)
        if segment is segments[-1] and segment.number >= mark.number:
            marked = mark.offset if segment.number == mark.number else 0
            durable = max([marked, *(frame.durable for frame in frames.values())])
            if (torn := min((hole for hole in holes if hole >= durable), default=None)) is not None:
                segment.size = torn
                os.truncate(path, torn)
                disk.sync_path(path)
        findings.add(segment, frames, thinned, holes)
    disk.sync_path(directory)

    end = (segments[-1].number, segments[-1].size) if segments else (0, 0)
    damage = findings.last_damage({segment.number: segment.size for segment in segments}, mark)
    if segments and not found_mark:
        log.error("the file %s is missing or damaged, so the log's end is unknown", directory / format.MARK_NAME)
        damage = end
    if damage:
        log.error("the log in %s is damaged or incomplete at byte %d of file %d", directory, damage[1], damage[0])
    logs = {partition: findings.rebuild(partition, damage) for partition in findings.partitions()}
    is_old = mark.version < format.MARK_VERSION
    for head, _, _ in logs.values():
        head.torn |= is_old
    is_marked = not is_old and end <= (mark.number, mark.offset)
    return Recovered(
        segments, max(mark.number, end[0]) + 1, logs, bool(damage), is_marked, len(marks) > format.MIRROR_AT
    )


def last_positions_in(path: Path) -> dict[int, int]:
    """By partition, the last position for which its log may need this unreadable file. Changes nothing.

    A partition is left out if the later files don't tell: without a head among them, their entries are lost too.
    """
    lost, bounds, heads = Segment.named(path.name), dict[int, int](), dict[int, Head]()
    try:
        for segment in _list(path.parent):
            if lost and segment.number <= lost.number:
                continue
            for frame in format.scan(_read(path.parent / segment.name), segment.salt).frames.values():
                before = frame.position - 1
                if frame.kind == Kind.HEAD:
                    heads[frame.partition] = msgspec.msgpack.decode(frame.body, type=Head)
                    before = heads[frame.partition].last
                if frame.kind != Kind.MANIFEST and not frame.carried:
                    bounds[frame.partition] = min(before, bounds.get(frame.partition, before))
    except (UnreadableLog, OSError):
        return {}
    # The mark holds no entries. A damaged log has set some aside, which may lie anywhere.
    return {partition: bounds[partition] if lost else 0 for partition, head in heads.items() if not head.damaged}


def _list(directory: Path) -> list[Segment]:
    return sorted(filter(None, map(Segment.named, os.listdir(directory))), key=lambda segment: segment.number)


def _read(path: Path, from_disk: bool = False) -> bytes:
    """The page cache may hold what a crashed process never synced, and what a failed sync has left marked as clean."""
    try:
        with path.open("rb", buffering=0) as file:
            os.fsync(file.fileno())
            if from_disk:
                disk.uncache(file.fileno())
            return file.readall()
    except FileNotFoundError:
        return b""
    except OSError as error:
        raise UnreadableLog(path, error) from error


class _Findings:
    def __init__(self) -> None:
        self._heads: dict[int, tuple[Place, Head]] = {}
        self._slots: dict[int, dict[tuple[int, int], Slot]] = defaultdict(dict)
        self._manifest = Manifest({}, [])
        self._manifest_number = 0
        self._holes: list[Place] = []
        self._thinned: dict[Place, tuple[int, int, int]] = {}
        """Each entry's partition, run and position."""

    def add(self, segment: Segment, frames: dict[int, Frame], thinned: dict[int, Frame], holes: list[int]) -> None:
        self._thinned |= {
            (segment.number, at): (each.partition, each.run, each.position) for at, each in thinned.items()
        }
        self._holes += [(segment.number, hole) for hole in holes if hole < segment.size]
        for offset, frame in frames.items():
            if offset >= segment.size:
                break
            if frame.kind == Kind.HEAD:
                self._heads[frame.partition] = (segment.number, offset), msgspec.msgpack.decode(frame.body, type=Head)
            elif frame.kind == Kind.MANIFEST:
                self._manifest = msgspec.msgpack.decode(frame.body, type=Manifest)
                self._manifest_number = segment.number
            else:
                last = frame.position + frame.records - 1
                slot = Slot(frame.position, last, frame.time, segment, offset, frame.size, carried=frame.carried)
                self._slots[frame.partition][frame.run, frame.position] = slot

    def partitions(self) -> list[int]:
        return sorted({*self._heads, *self._slots, *self._manifest.partitions})

    def last_damage(self, sizes: dict[int, int], mark: Mark) -> Place | None:
        """Where the last stretch of lost bytes begins, leaving out files that were waiting to be deleted."""
        expected = dict(self._manifest.sizes)
        if mark.number >= self._manifest_number:
            expected[mark.number] = mark.offset
        short = [(number, sizes.get(number, 0)) for number, size in expected.items() if sizes.get(number, 0) < size]
        needed = [place for place, entry in self._thinned.items() if self._may_need(*entry)]
        holes = [hole for hole in self._holes + needed if hole[0] in expected or hole[0] >= self._manifest_number]
        return max(short + holes, default=None)

    def _may_need(self, partition: int, run: int, position: int) -> bool:
        if partition not in self._heads:
            return True
        _, head = self._heads[partition]
        return position > head.base and (head.damaged or head.run_at(position) == run)

    def _end_before(self, damage: Place | None, partition: int) -> int | None:
        """Where the log ended, if a frame that was written after all that is lost says so."""
        place, head = self._heads[partition]
        slots = {(slot.segment.number, slot.offset): slot for slot in self._slots[partition].values()}
        place, end = max([(place, head.last), *((at, slot.last) for at, slot in slots.items() if not slot.carried)])
        # Of the entries that were appended after that, only copies are left.
        end = max([end, *(slot.last for at, slot in slots.items() if at > place)])
        return end if damage is not None and damage < place else None

    def rebuild(self, partition: int, damage: Place | None) -> tuple[Head, list[Slot], list[Slot]]:
        if partition not in self._heads:
            return Head.blank(damaged=True), [], []
        newest, head = self._heads[partition]
        if head.garbled:
            head.garbled = False
            head.damage(None)
        slots, last = [], head.base
        while slot := self._slots[partition].get((head.run_at(last + 1), last + 1)):
            slots.append(slot)
            last = slot.last
            if not slot.carried:
                newest = max(newest, (slot.segment.number, slot.offset))
        # A lost frame before the partition's newest can't matter: it would have broken the chain or changed the run.
        if last < head.last or (damage is not None and damage > newest):
            head.damage(self._end_before(damage, partition))
            head.set_aside(last)
        else:
            head.cut(last)
        remnant = [
            slot
            for (run, at), slot in (self._slots[partition].items() if head.remnant else ())
            if at > last and any(run == its_run and start <= at < end for start, end, its_run in head.remnant)
        ]
        return head, slots, remnant
