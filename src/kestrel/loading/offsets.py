"""What a consumer may commit for one of Kafka's partitions, and where it goes back to after a loss. Pure.

The commit's metadata holds *spans*: an offset, and the marks of all that was acknowledged from there until the next
span began. Older spans are joined to fit, so a rewind goes somewhat further back than the loss.
"""

from collections.abc import Iterable, Set
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from kestrel.client.witness import Marks, Run, Seen, cheapest_merge, read_marks
from kestrel.marks import read, write

METADATA_BYTES = 4000
"""Brokers take 4,096 by default."""
SUSPECT_MESSAGES, UNREADABLE_MESSAGES = 10, 1000
"""Of invalid messages in a row. From the first number on none is committed, and at the second it stops."""
_MOST_SPANS = 24
_OUTLIVED_MS = 24 * 3_600_000
"""A mark that is this much older than its span's newest is of a log that has ended, or that gets none of its events."""


class _Metadata(msgspec.Struct):
    kestrel: Literal[1]
    spans: list[tuple[int, list[str]]]


def _halved(text: str) -> list[str]:
    """A mark of half of its logs, if it has several. That still shows a restore. Unsigned, it raises no alarm."""
    cluster, time, places = read(text)
    return [write(cluster, time, {each[:2]: each.position for each in places[1::2]})] if len(places) > 1 else []


@dataclass
class Offsets:
    """From one assignment of the partition, or one rewind, to the next."""

    generation: int
    durable: int
    """All events before this offset are durable or rejected."""
    committed: int | None = None
    """In this generation."""
    spans: list[tuple[int, Marks]] = field(default_factory=list)
    has_earlier_spans: bool = False
    """Whether those of the last commit have been read. Until then a commit would erase them."""
    invalid: int = 0
    """How many of the last messages in a row had only invalid events."""
    invalid_from: int = 0
    _open: tuple[int, Marks] | None = None

    @property
    def committable(self) -> int:
        return min(self.durable, self.invalid_from) if self.invalid >= SUSPECT_MESSAGES else self.durable

    @property
    def is_due(self) -> bool:
        return self.committable != self.committed or self._open is not None

    def note(self, seen: Iterable[Seen]) -> None:
        """Events at or after `durable` were acknowledged with these marks."""
        if self._open is None:
            self.spans.append(span := (self.durable, Marks()))
            self._open = span
        self._open[1].add(seen)

    @property
    def is_unreadable(self) -> bool:
        return self.invalid >= UNREADABLE_MESSAGES

    def note_valid(self) -> None:
        if not self.is_unreadable:
            self.invalid = 0

    def note_invalid(self, offset: int) -> None:
        self.invalid_from = self.invalid_from if self.invalid else offset
        self.invalid += 1

    def take_earlier(self, metadata: str) -> None:
        """Other programs' metadata says nothing."""
        try:
            stored = msgspec.json.decode(metadata, type=_Metadata).spans
        except ValueError:
            stored = []
        self.spans[:0] = [(offset, Marks(read_marks(texts))) for offset, texts in stored]
        self.has_earlier_spans = True

    def without(self, lost: Set[str]) -> "Offsets | None":
        """As it was before the first span that has one of these marks, if any has."""
        if (first := next((n for n, (_, marks) in enumerate(self.spans) if marks.has_any(lost)), None)) is None:
            return None
        offset = min(self.committable, *(offset for offset, _ in self.spans[first:]))
        return Offsets(self.generation, offset, spans=self.spans[:first])

    def metadata(self, settled: Set[Run] = frozenset(), most_bytes: int = METADATA_BYTES) -> str:
        """Ends the open span, and joins others until they fit. Only a last span that is too long drops needed marks."""
        self._open, spans = None, self.spans
        while True:
            texts = [(offset, marks.texts()) for offset, marks in spans]
            text = msgspec.json.encode(_Metadata(1, texts)).decode() if spans else ""
            if len(text) <= most_bytes and len(spans) <= _MOST_SPANS:
                return text
            if len(spans) > 1:
                (offset, marks), (later_offset, later) = spans[(at := cheapest_merge([m for _, m in spans])) : at + 2]
                marks.merge(later)
                marks.forget(marks.ended_runs() & settled)
                marks.forget([run for run, (_, mark) in marks.highest.items() if mark.time < marks.time - _OUTLIVED_MS])
                spans[at : at + 2] = [(min(offset, later_offset), marks)]
            elif texts and texts[0][1]:
                marks, oldest = spans[0][1], texts[0][1][0]
                marks.forget([run for run, (_, mark) in marks.highest.items() if mark.text == oldest])
                if not marks.highest:
                    marks.add(read_marks(_halved(oldest)))
            else:
                return ""
