"""Acknowledged events, which a sender keeps in case the cluster goes back. Only the sender's loop calls this.

They are gathered in *spans*, each with the marks that its events were acknowledged with. After a day, or when the
buffer needs the room, the oldest span gives up its events. Its marks stay, so that a loss of them is still reported.

On disk a span is two files, which are only appended to. `N.events` is a file of the queue. Each line of `N.marks` is a
`_Note` in JSON, and one line replaces them all when the span is full.
"""

import os
import shutil
from collections.abc import Sequence, Set
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from kestrel.client import diskqueue
from kestrel.client.witness import Marks, Seen, Settled, cheapest_merge, read_marks
from kestrel.limits import MIB
from kestrel.times import now_ms

KEPT_MS = 24 * 3_600_000
MARKS_KEPT_MS = 30 * KEPT_MS
SPAN_MS = 10 * 60_000
SPAN_BYTES = 4 * MIB
"""Or a 64th of the buffer, if that is less. A loss has up to this much sent again needlessly."""
_EMPTY_SPANS = 32


class _Note(msgspec.Struct):
    format: Literal[1]
    count: int
    first_ms: int
    last_ms: int
    marks: list[str]


@dataclass(eq=False)
class Span:
    number: int
    first_ms: int
    last_ms: int
    """When its events were acknowledged, by this machine's clock."""
    marks: Marks = field(default_factory=Marks)
    count: int = 0
    """Also those that it has given up."""
    size: int = 0
    pieces: list[bytes] = field(default_factory=list)


class Kept:
    def __init__(self, buffer_bytes: int) -> None:
        self.spans: list[Span] = []
        """The oldest first."""
        self.size = 0
        self._span_bytes = min(SPAN_BYTES, buffer_bytes // 64)
        self._open: Span | None = None
        self._next_number = 0

    def add(self, events: Sequence[bytes], seen: Sequence[Seen]) -> None:
        """Without events it keeps only the marks."""
        now = now_ms()
        if self._open and seen and self._open.marks.are_foreign_to(seen):
            self.seal()  # A span is sent again whole, so one cluster's loss would bring it the other's events.
        if (span := self._open) is None:
            self.spans.append(span := Span(self._next_number, now, now))
            self._open, self._next_number = span, self._next_number + 1
        span.marks.add(seen)
        span.count, span.last_ms = span.count + len(events), now
        size = self._store(span, events, _Note(1, len(events), now, now, [each.text for each in seen]))
        span.size, self.size = span.size + size, self.size + size
        if span.size >= self._span_bytes or now - span.first_ms >= SPAN_MS:
            self.seal()

    def seal(self) -> None:
        """Later events go to another span."""
        if (span := self._open) is not None:
            self._open = None
            self._note_whole(span)

    def trim(self, room: int, settled: Settled | None = None) -> None:
        now, room = now_ms(), self._usable(room)
        while self.spans and self.spans[0].last_ms < now - MARKS_KEPT_MS:
            self._discard(self.spans[0])
        for span in self.spans:
            if self.size <= room and span.last_ms >= now - KEPT_MS:
                break
            if span.size:
                if span is self._open:
                    self.seal()
                self._empty(span)
        if len(self.spans) > _EMPTY_SPANS and not self.spans[_EMPTY_SPANS].size:
            self._merge_empty_spans(settled or {})

    def _merge_empty_spans(self, settled: Settled) -> None:
        empty = [span for span in self.spans if not span.size and span is not self._open]
        while len(empty) > _EMPTY_SPANS:
            first = empty[index := cheapest_merge([span.marks for span in empty])]
            first.marks.merge((second := empty.pop(index + 1)).marks)
            first.marks.forget_settled(settled)
            first.count, first.last_ms = first.count + second.count, second.last_ms
            self._note_whole(first)
            self._discard(second)

    def lost(self, marks: Set[str]) -> list[Span]:
        self.seal()
        return [span for span in self.spans if span.marks.has_any(marks)]

    def read(self, span: Span) -> list[bytes]:
        """The events that it still has."""
        return [event for piece in span.pieces for event in piece.split(b"\n")]

    def remove(self, span: Span) -> None:
        """Until it is deleted too, the next sender of a disk queue has it again."""
        self.spans.remove(span)
        self.size -= span.size
        self._open = None if span is self._open else self._open

    def delete(self, span: Span) -> None:
        """Its files, if it has any."""

    def _discard(self, span: Span) -> None:
        self.remove(span)
        self.delete(span)

    def _usable(self, room: int) -> int:
        return room

    def _empty(self, span: Span) -> None:
        self.size, span.size, span.pieces = self.size - span.size, 0, []

    def _store(self, span: Span, events: Sequence[bytes], note: _Note) -> int:
        """Returns the bytes that they take."""
        if not events:
            return 0
        span.pieces.append(piece := b"\n".join(events))
        return len(piece)

    def _note_whole(self, span: Span) -> None:
        pass


class DiskKept(Kept):
    """It never syncs, and never fails: the cluster has these events. One that is missing when needed is reported."""

    def __init__(self, buffer_bytes: int, directory: Path) -> None:
        super().__init__(buffer_bytes)
        directory.mkdir(exist_ok=True, mode=0o700)
        self._directory = directory
        for number in sorted({int(path.stem) for path in directory.iterdir() if path.stem.isdecimal()}):
            self._recover(number)

    def _recover(self, number: int) -> None:
        notes, self._next_number = [], number + 1
        self.spans.append(span := Span(number, 0, 0))
        with suppress(FileNotFoundError):
            for line in self._path(span, ".marks").read_bytes().splitlines():
                with suppress(ValueError):
                    notes.append(msgspec.json.decode(line, type=_Note))
        if not notes:
            return self._discard(span)
        span.marks.add(read_marks(text for note in notes for text in note.marks))
        span.count, span.first_ms, span.last_ms = sum(n.count for n in notes), notes[0].first_ms, notes[-1].last_ms
        with suppress(FileNotFoundError):
            span.size = self._path(span, diskqueue.SUFFIX).stat().st_size
            self.size += span.size
        if len(notes) > 1:
            self._note_whole(span)

    def read(self, span: Span) -> list[bytes]:
        try:
            return diskqueue.parse(self._path(span, diskqueue.SUFFIX).read_bytes())[0]
        except FileNotFoundError:
            return []

    def delete(self, span: Span) -> None:
        for suffix in diskqueue.SUFFIX, ".marks", ".part":
            with suppress(OSError):
                self._path(span, suffix).unlink()

    def _usable(self, room: int) -> int:
        """At most half of what the disk has left without them, so that the queue never lacks space for their sake."""
        with suppress(OSError):
            return min(room, (self.size + shutil.disk_usage(self._directory).free) // 2) if self.size else room
        return room

    def _empty(self, span: Span) -> None:
        with suppress(OSError):
            self._path(span, diskqueue.SUFFIX).unlink()
        super()._empty(span)

    def _store(self, span: Span, events: Sequence[bytes], note: _Note) -> int:
        lines = (b"" if span.size else diskqueue.HEADER) + diskqueue.lines_of(events) if events else b""
        try:
            diskqueue.append(self._path(span, ".marks"), msgspec.json.encode(note) + b"\n")
            if lines:
                diskqueue.append(self._path(span, diskqueue.SUFFIX), lines)
        except OSError:
            self.seal()  # No later line may be glued to half of one.
        return len(lines)

    def _note_whole(self, span: Span) -> None:
        note, draft = _Note(1, span.count, span.first_ms, span.last_ms, span.marks.texts()), self._path(span, ".part")
        with suppress(OSError):
            draft.unlink(missing_ok=True)
            diskqueue.append(draft, msgspec.json.encode(note) + b"\n")
            os.replace(draft, self._path(span, ".marks"))

    def _path(self, span: Span, suffix: str) -> Path:
        return self._directory / f"{span.number:016}{suffix}"
