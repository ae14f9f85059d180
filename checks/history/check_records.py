"""Checks of answers that are made from one advertiser's raw records: the log's verdicts, and breakdowns."""

import itertools
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

from .check_answers import is_plain
from .check_measures import events_in
from .events import PROFILES
from .findings import Findings, milliseconds, total
from .record import MINUTE, VALID, VERDICTS, Answer, Breakdown, Log, Record, Window, clock
from .recount import Judge, Minute

_COUNTS = ("impressions", "clicks", "invalid_impressions", "invalid_clicks")
_Rows = dict[tuple[str | None, ...], list[int]]


@dataclass
class _Bounds:
    """A minute as it was last shown before a request, and as it was first shown to a reader who asked afterwards."""

    before: Window | None
    after: Window | None

    def allow(self, epoch: int) -> bool:
        return (not self.before or self.before.epoch <= epoch) and (not self.after or epoch <= self.after.epoch)


class _Life:
    """A minute's sightings, ordered for quick searches."""

    def __init__(self, sightings: list[tuple[Answer, Window]]) -> None:
        by_end = sorted(sightings, key=lambda each: each[0].done)
        by_start = sorted((each for each in sightings if each[0].after is None), key=lambda each: each[0].sent)
        self._ends, self._starts = [answer.done for answer, _ in by_end], [answer.sent for answer, _ in by_start]
        self._newest = [None, *itertools.accumulate((w for _, w in by_end), partial(max, key=_version))]
        self._oldest = [None, *itertools.accumulate((w for _, w in by_start[::-1]), partial(min, key=_version))][::-1]

    def bounds(self, sent: float, done: float) -> _Bounds:
        return _Bounds(self._newest[bisect_left(self._ends, sent)], self._oldest[bisect_right(self._starts, done)])


class Records:
    def __init__(
        self,
        record: Record,
        advertiser: int,
        answers: list[Answer],
        minutes: defaultdict[int, Minute],
        judges: dict[int, Judge],
        findings: Findings,
    ) -> None:
        self._record, self._advertiser, self._minutes, self._findings = record, advertiser, minutes, findings
        self._judges = {each["epoch"]: judges[each["epoch"]] for each in record.epochs if each["activated"]}
        self._sightings: defaultdict[int, list[tuple[Answer, Window]]] = defaultdict(list)
        self._lives: dict[int, _Life] = {}
        for answer in filter(is_plain, answers):
            for window in answer.windows:
                self._sightings[window.start].append((answer, window))

    def judges_between(self, start: int, sent: float, done: float) -> list[Judge]:
        """Those of every epoch that the minute can have had between two times."""
        bounds = self._bounds(start, sent, done)
        return [judge for epoch, judge in self._judges.items() if bounds.allow(epoch)]

    def check(self) -> None:
        excerpts = [each.log for each in self._record.excerpts if each.advertiser == self._advertiser]
        for log in *excerpts, self._record.logs[self._advertiser]:
            self._check_verdicts(log)
        for asked in self._record.breakdowns:
            if asked.advertiser in (None, self._advertiser):
                self._findings.seen[f"{asked.reply['kind']} breakdowns"] += 1
                if problem := self._breakdown_problem(asked):
                    what = f"advertiser {self._advertiser} from {clock(asked.start)}, asked at {clock(asked.sent)}"
                    self._findings.fail("breakdowns", f"{what}: {problem}: {str(asked)[:700]}")

    def _bounds(self, start: int, sent: float, done: float) -> _Bounds:
        if start not in self._lives:
            self._lives[start] = _Life(self._sightings[start])
        return self._lives[start].bounds(sent, done)

    def _check_verdicts(self, log: Log) -> None:
        """All of a minute's verdicts must be those of one epoch that it can have had just then."""
        given: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        for position, serial, verdict in zip(log.positions, log.serials, log.verdicts, strict=False):
            given[self._record.events.time[serial] // MINUTE * MINUTE].append((position, verdict))
        for start, lines in given.items():
            self._findings.seen["verdicts"] += len(lines)
            minute, bounds = self._minutes[start], self._bounds(start, log.sent, log.done)
            errors = []
            for epoch in filter(bounds.allow, reversed(self._judges)):
                judge = self._judges[epoch]
                if (wrong := next((e for e in lines if e[1] != minute.verdict_at(e[0], judge)), None)) is None:
                    break
                right = VERDICTS[minute.verdict_at(wrong[0], judge)]
                errors.append(f"under epoch {epoch}, {wrong[0]} is {right} and not {VERDICTS[wrong[1]]}")
            else:
                what = f"advertiser {self._advertiser} at {clock(start)}, read at {clock(log.sent)}"
                self._findings.fail("verdicts", f"{what}: {errors[:3]}")

    def _breakdown_problem(self, asked: Breakdown) -> str | None:
        """Its total says how far into the log it has read. Of the network's rows, only this advertiser's are judged."""
        reply, name, alone = asked.reply, self._record.advertisers[self._advertiser], asked.advertiser is not None
        by, starts = [each for each in asked.by if each != "advertiser"], range(asked.start, asked.end, MINUTE)
        sizes = [events_in(row) for row in reply["rows"]]
        own = [row for row in reply["rows"] if row.get("advertiser", name) == name]
        rows, other = {tuple(row[each] for each in by): _tally(row) for row in own}, _tally(reply["other"])
        if sizes != sorted(sizes, reverse=True) or len(rows) != len(own) or len(sizes) > asked.top:
            return "its rows are out of order, repeated or too many"
        records = sorted(
            (position, start, rank)
            for start in starts
            for rank, position in enumerate(self._minutes[start].positions)
            if asked.campaign in (None, PROFILES[self._minutes[start].profiles[rank]].campaign)
        )
        counted = sum(map(sum, rows.values())) + sum(other)
        exact, as_of = reply["kind"] == "exact", milliseconds(reply["as_of"]) - self._record.clock_error
        due = max(as_of, asked.sent) if exact else as_of
        if any(self._minutes[start].saved_at[rank] < due for _, start, rank in records[counted:]):
            return f"it lacks saved events, with {counted} of {len(records)}"
        del records[counted:]
        bounds = [self._bounds(start, asked.sent, asked.done) for start in starts]
        if not exact and alone and all(each.before and each.before.exact for each in bounds):
            return "its minutes were exact already"
        for start, each in zip(starts, bounds, strict=True):
            most = max((rank + 1 for _, minute, rank in records if minute == start), default=0)
            if exact and each.after and (not each.after.exact or most > total(each.after)):
                return f"it is ahead of {each.after}, with {most} events"
        for epochs in self._epoch_choices(reply["epochs"], bounds, alone):
            expected = self._recount(records, dict(zip(starts, epochs, strict=True)), by)
            rest = [tally for key, tally in expected.items() if key not in rows]
            if (
                all(expected.get(key) == tally for key, tally in rows.items())
                and other == [sum(tally[i] for tally in rest) for i in range(4)]
                and (not rest or len(sizes) == asked.top)
                and (not sizes or max(map(sum, rest), default=0) <= sizes[-1])
            ):
                return None
        return f"it is no recount of {counted} records under the epochs between {bounds}"

    def _epoch_choices(self, listed: list[int], bounds: list[_Bounds], alone: bool) -> Iterator[tuple[int, ...]]:
        """Later minutes never have older epochs."""
        choices = [[e for e in listed if e in self._judges and each.allow(e)] for each in bounds]
        for epochs in itertools.product(*choices):
            if list(epochs) == sorted(epochs) and (not alone or set(epochs) == set(listed)):
                yield epochs

    def _recount(self, records: list[tuple[int, int, int]], epochs: dict[int, int], by: list[str]) -> _Rows:
        verdicts = {start: self._minutes[start].verdicts(self._judges[epoch]) for start, epoch in epochs.items()}
        alike = Counter((self._minutes[s].profiles[rank], verdicts[s][rank] != VALID) for _, s, rank in records)
        rows: _Rows = {}
        for (profile, invalid), count in alike.items():
            event = PROFILES[profile]
            tally = rows.setdefault(tuple(getattr(event, each) for each in by), [0] * 4)
            tally[(event.type == "click") + 2 * invalid] += count
        return rows


def _version(window: Window) -> int:
    return window.version


def _tally(row: dict[str, Any]) -> list[int]:
    return [row[each] for each in _COUNTS]
