"""What a consumer may commit for one of Kafka's partitions, and where it goes back to after a loss. Pure.

The commit's metadata holds *spans*: an offset, and the marks of all that was acknowledged from there until the next
span began. To fit, marks are packed and older spans are joined, so a rewind goes somewhat further back than the loss.
"""

from collections.abc import Iterable, Set
from dataclasses import dataclass, field
from itertools import count
from typing import Literal

import msgspec

from kestrel.client.kept import MARKS_KEPT_MS
from kestrel.client.witness import Marks, Run, Seen, Settled, cheapest_merge, read_marks
from kestrel.marks import write
from kestrel.timeline.stripes import is_stripe

METADATA_BYTES = 4000
"""Brokers take 4,096 by default."""
SUSPECT_MESSAGES, UNREADABLE_MESSAGES = 10, 1000
"""Of invalid messages in a row. From the first number on none is committed, and at the second it stops."""
_MOST_SPANS = 24
_STRIPE_KEPT_MS = 24 * 3_600_000
"""A stripe whose mark is this much older than its span's newest has ended. Stripes come and go, and would fill it."""


class _Metadata(msgspec.Struct):
    kestrel: Literal[1]
    spans: list[tuple[int, list[str]]]


def _packed(marks: Marks, most: int | None = None) -> list[str]:
    """The newest mark, and one unsigned mark for all other runs. With `most`, only so many runs, all unsigned."""
    whole, packs = marks.texts()[-1:] if most is None else [], dict[tuple[str, int], dict[tuple[int, int], int]]()
    newest_first = sorted(marks.highest.items(), key=lambda item: -item[1][1].time)
    for (cluster, log, run, _), (position, mark) in newest_first[:most]:
        if mark.text not in whole:  # A mark has one position for each run, so a run with a skip needs another mark.
            index = next(n for n in count() if (log, run) not in packs.get((cluster, n), ()))
            packs.setdefault((cluster, index), {})[log, run] = position
    return [*(write(cluster, marks.time, places) for (cluster, _), places in packs.items()), *whole]


def _outlived(marks: Marks) -> list[Run]:
    ages = ((run, marks.time - mark.time) for run, (_, mark) in marks.highest.items())
    return [run for run, age in ages if age > (_STRIPE_KEPT_MS if is_stripe(run[1]) else MARKS_KEPT_MS)]


def _encode(spans: Iterable[tuple[int, list[str]]]) -> str:
    return msgspec.json.encode(_Metadata(1, list(spans))).decode()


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

    def metadata(self, settled: Settled | None = None, most_bytes: int = METADATA_BYTES) -> str:
        """Ends the open span. Only if a single span is too long even when packed does the text lack needed marks."""
        self._open, spans = None, self.spans
        while spans:
            for form in (Marks.texts, _packed) if len(spans) <= _MOST_SPANS else ():
                if len(text := _encode((offset, form(marks)) for offset, marks in spans)) <= most_bytes:
                    return text
            if len(spans) == 1:
                break
            (offset, marks), (later_offset, later) = spans[(at := cheapest_merge([m for _, m in spans])) : at + 2]
            marks.merge(later)
            marks.forget_settled(settled or {})
            marks.forget(_outlived(marks))
            spans[at : at + 2] = [(min(offset, later_offset), marks)]
        most = len(spans[0][1].highest) if spans else 0
        while most and len(text := _encode([(spans[0][0], _packed(spans[0][1], most))])) > most_bytes:
            most = most * most_bytes // len(text)
        return text if most else ""
