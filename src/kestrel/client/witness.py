"""Keeps the marks of acknowledged events, and finds out whether the cluster has lost any. See `docs/marks.md`."""

import logging
import math
import random
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from typing import NamedTuple

import msgspec

from kestrel import marks
from kestrel.client.transport import Request, Transport
from kestrel.errors import Invalid, KestrelError, Overloaded, Unavailable
from kestrel.marks import MARKS_IN_CHECK, Verdict

log = logging.getLogger("kestrel.client")

EVERY_S = 15.0
"""A sender that sees nothing change asks about this often, since it may get no answers from the log that went back."""
SOONEST_S = 1.0
WARN_AFTER_S, WARN_EVERY_S = 30.0, 600.0
"""Of checks that fail. One that a proxy refuses warns at once."""
_CHECK_CHARACTERS = 16_000
_SKIP_BITS = 31
"""A log that skips positions skips at least twice as many as these bits count."""
_CLOSE_MS = 60_000

Run = tuple[str, int, int, int]
"""A cluster, a log, its run and its position's high bits. Within one, a surviving position vouches for lower ones."""
Settled = Mapping[Run, int]
"""How far runs were whole after they had ended. A later loss of those positions would take the log's later runs too."""


class Seen(NamedTuple):
    """A mark, read once for all who keep it."""

    text: str
    time: int
    positions: list[tuple[Run, int]]


def read_marks(texts: Iterable[str]) -> list[Seen]:
    """Leaves out what is not a mark that this release can read."""
    found = []
    for text in texts:
        with suppress(Invalid):
            cluster, at, places = marks.read(text)
            found.append(Seen(text, at, [((cluster, n, run, end >> _SKIP_BITS), end) for n, run, end in places]))
    return found


class Marks:
    """Of the marks that were added, the highest of each run. The newest alone would hide a loss before it."""

    def __init__(self, seen: Iterable[Seen] = ()) -> None:
        self.highest: dict[Run, tuple[int, Seen]] = {}
        self.time = 0
        """The latest mark's."""
        self.add(seen)

    def add(self, seen: Iterable[Seen]) -> None:
        for mark in seen:
            self.time = max(self.time, mark.time)
            for run, position in mark.positions:
                if run not in self.highest or position > self.highest[run][0]:
                    self.highest[run] = position, mark

    def merge(self, other: "Marks") -> None:
        self.time = max(self.time, other.time)
        for run, found in other.highest.items():
            if run not in self.highest or found[0] > self.highest[run][0]:
                self.highest[run] = found

    def texts(self) -> list[str]:
        """The oldest first."""
        times = {mark.text: mark.time for _, mark in self.highest.values()}
        return sorted(times, key=times.__getitem__)

    def ended_runs(self) -> set[Run]:
        """The runs after which the same log has a higher position."""
        last = {run[:2]: run for run in sorted(self.highest, key=lambda run: self.highest[run][0])}
        return self.highest.keys() - last.values()

    def forget(self, runs: Iterable[Run]) -> None:
        for run in runs:
            self.highest.pop(run, None)

    def forget_settled(self, settled: Settled) -> None:
        self.forget([run for run in self.ended_runs() if self.highest[run][0] <= settled.get(run, 0)])

    def are_foreign_to(self, seen: Iterable[Seen]) -> bool:
        """Whether another cluster has issued any of those marks than the latest of these."""
        own = next(reversed(self.highest), None)
        return own is not None and any(run[0] != own[0] for mark in seen for run, _ in mark.positions)

    def has_any(self, texts: Set[str]) -> bool:
        return any(mark.text in texts for _, mark in self.highest.values())


def cheapest_merge(spans: Sequence[Marks]) -> int:
    """Of spans in the order of time, the first of the two neighbours that are shortest for their age."""

    def share(index: int) -> float:
        began, ended = spans[index - 1].time if index else 0, spans[index + 1].time
        return (ended - began) / (max(0, spans[-1].time - ended) + _CLOSE_MS)

    return min(range(len(spans) - 1), key=share)


class _Verdicts(msgspec.Struct):
    marks: list[Verdict]


class Witness:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._latest: dict[tuple[str, int], tuple[Run, int, float]] = {}
        """For each cluster and log: the run of its last mark, the highest position in that, and when that came."""
        self._checked_at = self._due_at = -math.inf
        self._failures = 0
        self._has_warned = False
        self._failing_since, self._warn_at = math.inf, -math.inf
        self.settled: dict[Run, int] = {}

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= self._due_at

    def note(self, seen: Iterable[Seen], sent_at: float) -> None:
        """Asks soon if a log has a new run, or if its position is not beyond one that was known before `sent_at`."""
        now = time.monotonic()
        for run, position in (each for mark in seen for each in mark.positions):
            known_run, highest, noted_at = self._latest.get(run[:2], (None, 0, 0.0))
            if run != known_run or (position <= highest and noted_at < sent_at):
                self.ask_soon()
            elif position <= highest:
                continue
            self._latest[run[:2]] = run, position, now

    def ask_soon(self) -> None:
        self._due_at = min(self._due_at, self._checked_at + SOONEST_S)

    def ask_now(self) -> None:
        self._due_at = -math.inf

    async def find_lost(self, spans: Sequence[Marks]) -> set[str]:
        """Those of the spans' marks that the cluster has lost. If it can't say, the next check is due sooner."""
        self._checked_at = time.monotonic()
        self._due_at = self._checked_at + EVERY_S * random.uniform(0.5, 1)
        whole, texts = Marks(), []
        for span in spans:
            whole.merge(span)
        ended = whole.ended_runs()
        self.settled = {run: position for run, position in self.settled.items() if run in ended}
        self._latest = {key: each for key, each in self._latest.items() if each[0] in whole.highest}
        whole.forget_settled(self.settled)
        verdicts = await self.ask(whole.texts())
        if Verdict.FOREIGN in verdicts.values() and not self._has_warned:
            self._has_warned = True
            log.warning("an unrelated cluster acknowledged earlier events, so they are not sent to this one")
        if Verdict.LOST in verdicts.values():
            texts = [text for span in spans for text in span.texts()]
            verdicts = await self.ask([*dict.fromkeys(texts)])
            self.settled.clear()
        else:
            asked = ((run, *whole.highest[run]) for run in ended & whole.highest.keys())
            self.settled |= {run: position for run, position, mark in asked if verdicts[mark.text] is Verdict.KEPT}
        self._failures = self._failures + 1 if Verdict.UNKNOWN in verdicts.values() or texts else 0
        if self._failures:
            self._due_at = min(self._due_at, time.monotonic() + SOONEST_S * min(self._failures, EVERY_S))
        return {text for text, verdict in verdicts.items() if verdict is Verdict.LOST}

    async def ask(self, texts: list[str]) -> dict[str, Verdict]:
        verdicts = dict.fromkeys(texts, Verdict.UNKNOWN)
        try:
            for some in _in_requests(texts):
                request = Request("POST", "/v1/marks", body=msgspec.json.encode({"marks": some}))
                reply = await self._transport.call(request, 0.0)
                try:
                    verdicts |= zip(some, msgspec.json.decode(reply.body, type=_Verdicts).marks, strict=True)
                except ValueError:
                    raise Unavailable(f"{reply.gateway} did not answer about marks; is it a Kestrel gateway?") from None
                self._failing_since = math.inf
        except (KestrelError, OSError) as error:  # A revoked token stops the sender only once it has events to send.
            self._note_failure(error)
        return verdicts

    def _note_failure(self, error: Exception) -> None:
        self._failing_since = min(self._failing_since, now := time.monotonic())
        is_outage = isinstance(error, Unavailable | Overloaded | OSError) and now < self._failing_since + WARN_AFTER_S
        if not is_outage and now >= self._warn_at:
            self._warn_at = now + WARN_EVERY_S
            log.warning("a loss of acknowledged events would go unnoticed, since POST /v1/marks fails: %s", error)


def _in_requests(texts: list[str]) -> Iterator[list[str]]:
    some, size = list[str](), 0
    for text in texts:
        if some and (len(some) == MARKS_IN_CHECK or size + len(text) > _CHECK_CHARACTERS):
            yield some
            some, size = [], 0
        some.append(text)
        size += len(text)
    if some:
        yield some
