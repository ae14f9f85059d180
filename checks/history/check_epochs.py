"""Checks of what the operator was told about epochs, and of the epochs that answers name."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .findings import Findings, describe, milliseconds
from .operators import FINISHED
from .record import NO_ANSWER, Answer, Call, Record, clock

_LONG_RULES = 2048
"""Longer ones are forgotten when their epoch is cancelled."""


@dataclass
class _Epoch:
    number: int
    replay_from: float
    activation_asked: float
    seen_activated: float = math.inf
    seen_active: float = math.inf
    seen_cancelled: float = math.inf


GIVEN_UP_MS = 500
"""A write whose client has left changes nothing once it has waited this long."""


def _reports(call: Call) -> list[dict[str, Any]]:
    if call.status != 200 or not call.path.startswith("/v1/epochs"):
        return []
    return [each for each in call.reply.get("epochs", [call.reply]) if "state" in each]


def _given(rules: dict[str, Any]) -> dict[str, Any]:
    return {name: sorted(value) if isinstance(value, list) else value for name, value in rules.items() if value}


def _order(epoch: dict[str, Any]) -> object:
    return epoch["note"], _given(epoch["rules"] or {}), epoch["definition"]


class Epochs:
    def __init__(self, record: Record, findings: Findings) -> None:
        self._record, self._findings = record, findings
        self._epochs = {each["epoch"]: self._learn(each) for each in record.epochs}
        self._check_states()
        self._check_creation()
        self._check_pauses()

    def _learn(self, listed: dict[str, Any]) -> _Epoch:
        number, calls = listed["epoch"], self._record.calls
        created = [c for c in calls if c.path == "/v1/epochs" and c.body and c.body["note"] == listed["note"]]
        asked = [call.sent for call in created if call.body["activate"]]
        asked += [call.sent for call in calls if call.path == f"/v1/epochs/{number}/activate"]
        start = milliseconds(listed["replay_from"]) if listed["replay_from"] else math.inf
        return _Epoch(number, start, min(asked, default=math.inf) if created else 0)

    def _check_creation(self) -> None:
        listed = {each["epoch"]: each for each in self._record.epochs}
        for call in self._record.calls:
            if call.path == "/v1/epochs" and call.status == 202:
                kept, asked = listed.get(call.reply["epoch"]), call.body
                if kept is None and self._record.unfinished:
                    continue
                if not kept or _order(kept) not in [_order(each) for each in self._wanted(kept, call)]:
                    text = f"epoch {call.reply['epoch']} was {str(asked)[:600]}, and is now {str(kept)[:900]}"
                    self._findings.fail("epochs", text)

    def _wanted(self, kept: dict[str, Any], call: Call) -> Iterator[dict[str, Any]]:
        """What an order leaves out comes from the highest epoch that was activated when it arrived."""
        for earlier in reversed([each for each in self._record.epochs if each["epoch"] < kept["epoch"]]):
            epoch = self._epochs[earlier["epoch"]]
            if earlier["activated"] and epoch.activation_asked < call.done:
                wanted = earlier | call.body
                forgotten = kept["state"] == "cancelled" and len(str(wanted["rules"])) > _LONG_RULES
                yield wanted | {"rules": None} if forgotten else wanted
                if epoch.seen_activated < call.sent:
                    return

    def _check_states(self) -> None:
        for call in sorted(self._record.calls, key=lambda call: call.done):
            reports = _reports(call)
            if sum(each["state"] not in FINISHED and bool(each["replay_from"]) for each in reports) > 1:
                self._findings.fail("epochs", f"two replays are unfinished at {clock(call.done)}: {reports[-2:]}")
            for report in reports:
                if (epoch := self._epochs.get(report["epoch"])) is None:
                    continue
                state = report["state"]
                if report["activated"]:
                    epoch.seen_activated = min(epoch.seen_activated, call.done)
                if (
                    (epoch.seen_active < call.sent and state != "active")
                    or (epoch.seen_cancelled < call.sent and state != "cancelled")
                    or (epoch.seen_activated < call.sent and not report["activated"])
                    or (epoch.seen_activated < math.inf and state == "cancelled")
                ):
                    self._findings.fail("epochs", f"an epoch's state went back at {clock(call.done)}: {report}")
                if state == "active":
                    epoch.seen_active = min(epoch.seen_active, call.done)
                elif state == "cancelled":
                    epoch.seen_cancelled = min(epoch.seen_cancelled, call.done)
        ours = [epoch for epoch in self._epochs.values() if epoch.activation_asked]
        self._findings.seen["activated epochs"] = sum(epoch.seen_active < math.inf for epoch in ours)
        self._findings.seen["cancelled epochs"] = sum(epoch.seen_cancelled < math.inf for epoch in ours)

    def _check_pauses(self) -> None:
        """No pause outlasts a resume that was sent after it had its answer, or had been given up."""
        by_path: defaultdict[str, list[Call]] = defaultdict(list)
        for call in self._record.calls:
            by_path[call.path].append(call)
        for call in self._record.calls:
            for number in (each["epoch"] for each in _reports(call) if each["state"] == "paused"):
                pauses = [each for each in by_path[f"/v1/epochs/{number}/pause"] if each.sent < call.done]
                resumes = by_path[f"/v1/epochs/{number}/resume"]
                resumed = max(
                    (each.sent for each in resumes if each.status == 200 and each.done < call.sent), default=0
                )
                ends = [each.done for each in pauses if each.status == 200]
                ends += [max(each.done, each.sent + GIVEN_UP_MS) for each in pauses if each.status == NO_ANSWER]
                if not any(moment > resumed for moment in ends):
                    self._findings.fail("epochs", f"nobody paused epoch {number}, at {clock(call.done)}")

    def check(self, answers: list[Answer]) -> None:
        self._check_switches(answers)
        self._check_open_windows(answers)

    def _check_open_windows(self, answers: list[Answer]) -> None:
        """An active epoch governs every open window. Only a replay changes one that closed before the activation."""
        closed: dict[int, tuple[int, float]] = {}
        closings: list[tuple[int, float]] = []  # Windows close in order, so each one also dates those before it.
        for answer in sorted((each for each in answers if each.step == "minute"), key=lambda each: each.done):
            due = max((each.number for each in self._epochs.values() if each.seen_active < answer.sent), default=0)
            for window in answer.windows:
                if not window.closed:
                    if answer.after is None and window.epoch < due and not answer.streamed:
                        self._findings.fail("switch", f"epoch {due} is active, but {describe(answer, window)}")
                    continue
                if (at := bisect_left(closings, (window.start,))) == len(closings):
                    closings.append((window.start, answer.done))
                first, seen = closed.setdefault(window.start, (window.epoch, closings[at][1]))
                newer = self._epochs.get(max(first, window.epoch))
                if (
                    first != window.epoch
                    and newer
                    and window.start < newer.replay_from
                    and seen < newer.activation_asked
                ):
                    self._findings.fail("switch", f"was closed under epoch {first}: {describe(answer, window)}")

    def _check_switches(self, answers: list[Answer]) -> None:
        error, fail = self._record.clock_error, self._findings.fail
        live = [epoch for epoch in self._epochs.values() if 0 < epoch.activation_asked < math.inf]
        for answer in answers:
            if answer.step != "minute":
                continue
            for window in answer.windows:
                if (epoch := self._epochs.get(window.epoch)) is None:
                    continue
                if answer.done < epoch.activation_asked or epoch.seen_cancelled < math.inf:
                    fail("staging", f"shows an epoch that was not activated: {describe(answer, window)}")
                elif window.start < epoch.replay_from and window.end < epoch.activation_asked - error - 60_000:
                    fail("switch", f"changed before replay_from: {describe(answer, window)}")
            for epoch in live:
                replayed = [window for window in answer.windows if window.start >= epoch.replay_from]
                old = next((window for window in replayed if window.epoch < epoch.number), None)
                if old is None:
                    continue
                if answer.after is None and epoch.seen_active < answer.sent:
                    fail("switch", f"epoch {epoch.number} is active, but {describe(answer, old)}")
                if any(window.epoch == epoch.number and window.start < old.start for window in replayed) or any(
                    window.epoch == epoch.number and window.end < epoch.activation_asked - error - 60_000
                    for window in replayed
                ):
                    fail("switch", f"half of replay {epoch.number}: {describe(answer, old)}")
