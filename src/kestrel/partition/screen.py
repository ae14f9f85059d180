"""A leader tries custom rules on events in a worker before it writes them, so that no rule can stop a fold."""

import asyncio
import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.scan import END_OF_LOG
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import IDENTITY, Epoch, Exemption, Rules, Schedule, without_reports
from kestrel.counting.identities import own_ranges
from kestrel.counting.schedule import epoch_ranges
from kestrel.counting.screening import Finding, Raising, check_rules, exemptions_of, screen
from kestrel.counting.versions import without_plugin
from kestrel.partition.submit import Part
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import joined
from kestrel.timeline.epochs import Replay, during
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

FAILED_CALLS = 40
"""A rule that fails more calls than this in a minute is suspended: each one holds up the partition's events."""

Exemptions = list[tuple[int, Exemption]]
"""Each with its epoch's number. Positions count from the first event that they are about."""


class Scope(NamedTuple):
    """The minutes [start, end) are, or will be, counted under the epoch."""

    start: int
    end: int
    epoch: Epoch


class Job(NamedTuple):
    scopes: list[Scope]
    rows: bytes
    patience: int
    margin: int
    are_saved: bool = False


def run_job(store: FileStore, job: Job) -> list[tuple[int, Finding]]:
    events, terms = Columns.from_rows(job.rows), (job.patience, job.margin, job.are_saved)
    return [
        (epoch.number, finding)
        for start, end, epoch in job.scopes
        for finding in screen(epoch, events.exempting(epoch.exempt), start, end, *terms)
    ]


def check_epoch(store: FileStore, epoch: Epoch) -> None:
    check_rules(epoch)


class Screen:
    """One leadership's. It says what to try, and turns the findings into what to log."""

    def __init__(self) -> None:
        self.wanted = asyncio.Event()
        self.failed_jobs = 0
        """Since the last one that succeeded."""
        self.catch_up: Replay | None = None
        """A recount beside the timeline's replay. While it is about to switch, it takes that one's place here."""
        self._switching = 0
        self._checked: tuple[Schedule, bool] = (), False
        self._failed_at: deque[float] = deque()
        self._given_up: set[tuple[int, str]] = set()
        """Epochs and rules, from the moment when their suspension is written, which is before the timeline shows it."""

    def expect(self, epoch: int) -> None:
        """The epoch's replay is about to switch, and then governs the late events that are not yet archived."""
        self._switching = epoch

    def scopes(self, timeline: Timeline, parts: Sequence[Part], pending_too: bool = True) -> list[Scope]:
        """Under which custom rules these events may come to be counted."""
        if self._checked[0] is not timeline.schedule:
            self._checked = timeline.schedule, any(epoch.needs_screening() for _, epoch in timeline.schedule)
        if not parts or not (self._checked[1] or timeline.pending or self._switching):
            return []
        first, until = min(p.min_time for p in parts) // MINUTE_MS, max(p.max_time for p in parts) // MINUTE_MS + 1
        start, end = timeline.settings.dedup_reach(first, until)
        # Older events are rejected, and their minutes' plugins may be uninstalled.
        if (start := max(start, timeline.settings.dedup_start(timeline.final_until))) >= end:
            return []
        found = list(epoch_ranges(timeline.fold_schedule(), start, end))
        if timeline.pending and pending_too:
            found.append((max(start, timeline.closed_until), end, timeline.pending.epoch))
        if (replay := self.catch_up or timeline.replay) and replay.epoch.number == self._switching:
            found.append((max(start, replay.start), min(end, replay.governs or end), replay.epoch))
        scopes = [
            Scope(low, high, bare)
            for low, high, epoch in found
            if low < high and (bare := self._bare(epoch, low, high))
        ]
        # Only an identity meets the events of other minutes than its own.
        return [
            each
            for each in scopes
            if (each.start < until and first < each.end) or own_ranges([(0, each.epoch)], each.start, each.end)
        ]

    def job(self, timeline: Timeline, scopes: list[Scope], parts: Sequence[Part], now: float) -> Job:
        while self._failed_at and self._failed_at[0] < now - 60:
            self._failed_at.popleft()
        patience = max(0, FAILED_CALLS - len(self._failed_at))
        return Job(scopes, b"".join(part.rows for part in parts), patience, timeline.settings.dedup_minutes)

    def decide(
        self, timeline: Timeline, parts: Sequence[Part], findings: list[tuple[int, Finding]], now: float
    ) -> list[Exemptions]:
        """For each part, what the log must say before it."""
        decided: list[Exemptions] = [[] for _ in parts]
        for number, finding in findings:
            rule, records, failed_calls = finding
            self._failed_at.extend([now] * failed_calls)
            room = math.inf if isinstance(finding, Raising) else limits.RULE_EXEMPTIONS
            if records is None or len(without_reports(timeline.exempt.get(number, ()))) + len(records) > room:
                self._failed_at.clear()
                for exemptions in decided:
                    exemptions.append((number, Exemption(rule, 0, END_OF_LOG, 0, END_OF_TIME)))
                continue
            first = 0
            for part, exemptions in zip(parts, decided, strict=True):
                if own := [record - first for record in records if first <= record < first + part.count]:
                    events, margin = Columns.from_rows(part.rows), timeline.settings.dedup_minutes
                    found = exemptions_of(events, finding._replace(records=own), own, margin)
                    exemptions += [(number, each) for each in found]
                first += part.count
        return decided

    def written(self, exemptions: Exemptions) -> None:
        self._given_up.update((number, each.rule) for number, each in exemptions if each.last >= END_OF_LOG)

    def _bare(self, epoch: Epoch, start: int, end: int) -> Epoch | None:
        """With only the plugins that these minutes still call, if there are any. Only a definition needs the lists."""
        if not epoch.needs_screening():
            return None
        # A replay task suspends an identity only in its own minutes.
        lasting = during((replace(each, first=0) for each in epoch.exempt if each.last >= END_OF_LOG), start, end)
        suspended = {
            rule
            for rule in {each.rule for each in lasting}
            if joined((each.start, each.end) for each in lasting if each.rule == rule) == [(start, end)]
        }
        suspended |= {rule for number, rule in self._given_up if number == epoch.number}

        def bare(piece: Epoch) -> Epoch:
            custom = {name: parameters for name, parameters in piece.rules.custom.items() if name not in suspended}
            if piece.plugin and piece.plugin not in suspended:
                return Epoch(epoch.number, replace(piece.rules, custom=custom), piece.definition, lists=piece.lists)
            has_identity = piece.plugin + IDENTITY not in suspended and own_ranges([(0, replace(piece, earlier=()))], 0)
            return Epoch(
                epoch.number, Rules(custom=custom), (piece if has_identity else without_plugin(piece)).definition
            )

        earlier = tuple((until, bare(piece)) for until, piece in epoch.earlier if start < until)
        exempt = tuple(Exemption(rule, 0, END_OF_LOG, 0, END_OF_TIME) for rule in sorted(suspended))
        exempt += tuple(each for each in lasting if each.rule not in suspended)
        result = replace(bare(epoch), earlier=earlier, exempt=exempt)
        return result if result.needs_screening() else None


def may_screen(timeline: Timeline) -> bool:
    epochs = [timeline.in_force, *(each.epoch for each in (timeline.pending, timeline.replay) if each)]
    return any(epoch.needs_screening() for epoch in epochs)


def describe_exemptions(timeline: Timeline) -> list[str]:
    """For status, until a further epoch has replaced the rule in live counting."""
    newest = {timeline.in_force.number, *([timeline.replay.epoch.number] if timeline.replay else [])}
    found = []
    for number in sorted(newest & timeline.exempt.keys()):
        exempt = without_reports(timeline.exempt[number])
        for rule in sorted({each.rule for each in exempt}):
            own = [each for each in exempt if each.rule == rule]
            single = all(each.first == each.last for each in own)
            what = f"on {len(own):,} events, which passed it" if single else "so often that it was suspended"
            found.append(
                f"custom rule {rule!r} of epoch {number} hung, crashed or ran out of memory {what}; "
                "replace or lift it with a new epoch"
            )
    return found + _describe_unjudged(timeline)


def _describe_unjudged(timeline: Timeline) -> list[str]:
    """Until a replay has judged them, or an operator has accepted them."""
    if not (unjudged := timeline.unjudged()):
        return []
    numbers = sorted({each.epoch for each in unjudged})
    rules = ", ".join(map(repr, sorted({each.rule for each in unjudged})))
    raised = sum(each.events for number in numbers for each in timeline.raised.get(number, {}).values())
    epochs = f"epoch {numbers[0]}" + (f" and {len(numbers) - 1:,} later ones" if numbers[1:] else "")
    return [
        f"events since {format_minute(min(each.start for each in unjudged))} passed custom rule {rules} of {epochs} "
        f"without a verdict{f'; it raised on {raised:,}' if raised else ''}. Their invoices wait for a replay under a "
        f"sound rule, or for `kestrel replay accept {numbers[0]}`"
    ]
