"""What the senders were told about each event, and whether that was allowed."""

import math
from array import array
from collections import Counter

from .findings import Findings
from .record import MINUTE, NOT_SENT, Outcomes, Post, Record, clock

NEVER_WRITTEN, PERHAPS_WRITTEN, DURABLE = range(3)


class Fates:
    """By serial: the most that is known of an event, and when it was first known to be durable, and saved."""

    def __init__(self, record: Record, findings: Findings) -> None:
        self._record, self._findings = record, findings
        count = len(record.events.key)
        self.state = bytearray(count)
        self.saved_at = array("d", [math.inf]) * count
        self.durable_at = array("d", [math.inf]) * count
        self._shared = {key for serial, key in enumerate(record.events.key) if key != serial}
        self._receipts = self._check_receipts()
        for post in record.posts:
            if post.outcomes is not None and self._is_well_formed(post, post.outcomes):
                self._learn(post, post.outcomes)
            elif post.problem:
                if post.status not in (429, 503, 408):
                    findings.fail("errors", f"{_describe(post)} failed as a whole")
            elif post.status != NOT_SENT:
                for serial in post.serials:
                    self.state[serial] = self.state[serial] or PERHAPS_WRITTEN
        findings.seen["events"] = count
        findings.seen["durable events"] = self.state.count(DURABLE)
        findings.seen["events only refused or rejected"] = self.state.count(NEVER_WRITTEN)
        findings.seen["events left in doubt"] = self.state.count(PERHAPS_WRITTEN)

    def _check_receipts(self) -> dict[str, float]:
        saved: dict[str, float] = {}
        calls = [call for call in self._record.calls if call.path.startswith("/v1/receipts/")]
        for call in sorted(calls, key=lambda call: call.done):
            receipt = call.path.rpartition("/")[2]
            if call.status == 200 and call.reply["saved"]:
                saved.setdefault(receipt, call.done)
            elif call.status == 200 and saved.get(receipt, math.inf) < call.sent:
                self._findings.fail("receipts", f"{receipt} was saved, and no longer at {clock(call.sent)}")
        self._findings.seen["saved receipts"] = len(saved)
        return saved

    def _is_well_formed(self, post: Post, outcomes: Outcomes) -> bool:
        indexes = [*outcomes.pending, *outcomes.refused, *outcomes.unconfirmed]
        indexes += [each["index"] for each in outcomes.rejected]
        size = len(post.serials)
        if outcomes.saved + len(indexes) != size or len({i for i in indexes if 0 <= i < size}) != len(indexes):
            self._findings.fail("outcomes", f"{_describe(post)} does not give each event one outcome")
            return False
        ranked = [(outcomes.unconfirmed, 503), (outcomes.refused, 429), (outcomes.rejected, 422)]
        status = next((status for some, status in [*ranked, (outcomes.pending, 202)] if some), 200)
        if post.status != status or (status in (429, 503) and not post.retry_after):
            self._findings.fail("outcomes", f"{_describe(post)} should be {status}, with Retry-After if 429 or 503")
        if bool(outcomes.pending) != bool(outcomes.receipt):
            self._findings.fail("outcomes", f"{_describe(post)} has pending events or a receipt, but not both")
        return True

    def _learn(self, post: Post, outcomes: Outcomes) -> None:
        events, state, saved_at = self._record.events, self.state, self.saved_at
        others = {each["index"]: "rejected" for each in outcomes.rejected}
        for name in ("pending", "refused", "unconfirmed"):
            others.update(dict.fromkeys(getattr(outcomes, name), name))
        self._findings.seen.update(Counter(others.values()))
        counted = self._receipts.get(outcomes.receipt or "", math.inf)
        for index, serial in enumerate(post.serials):
            outcome = others.get(index)
            if outcome is None or outcome == "pending":
                state[serial] = DURABLE
                self.durable_at[serial] = min(self.durable_at[serial], post.done)
                moment = counted if outcome else post.done
                if moment < saved_at[serial]:
                    saved_at[serial] = moment
                if serial in events.flaws:
                    self._findings.fail("validation", f"{_describe(post)} took invalid event {serial}")
                elif outcome and events.key[serial] not in self._shared and self._is_open(serial, post.done):
                    self._findings.fail("closing", f"{_describe(post)} called event {serial} late too soon")
            elif outcome == "unconfirmed":
                state[serial] = state[serial] or PERHAPS_WRITTEN
            elif outcome == "rejected" and serial not in events.flaws:
                reason = next(each["reason"] for each in outcomes.rejected if each["index"] == index)
                self._findings.fail("validation", f"{_describe(post)} rejected valid event {serial}: {reason}")

    def _is_open(self, serial: int, moment: float) -> bool:
        record = self._record
        end: int = (record.events.time[serial] // MINUTE + 1) * MINUTE
        return moment + record.clock_error < end + record.settings.lateness_ms


def _describe(post: Post) -> str:
    return f"the post to {post.gateway} at {clock(post.sent)} ({post.status} at {clock(min(post.done, 1e13))})"


def pauses(record: Record) -> list[tuple[float, float]]:
    """Each stretch from sending an advertiser's event until any event of that advertiser was next acknowledged."""
    steps: list[tuple[float, bool, set[int]]] = []
    owner = record.events.advertiser
    for post in record.posts:
        if post.sent < record.ended:
            sample = [(i, n) for i, n in enumerate(post.serials[:500]) if n not in record.events.flaws]
            if post.status != NOT_SENT:
                steps.append((post.sent, False, {owner[n] for _, n in sample}))
            if post.outcomes:
                failed = {*post.outcomes.refused, *post.outcomes.unconfirmed}
                steps.append((post.done, True, {owner[n] for i, n in sample if i not in failed}))
    waiting: dict[int, float] = {}
    found = set()
    for moment, acknowledged, advertisers in sorted(steps, key=lambda step: step[0]):
        for advertiser in advertisers:
            if acknowledged and advertiser in waiting:
                found.add((waiting.pop(advertiser), moment))
            elif not acknowledged and moment < record.ended - 1000:
                waiting.setdefault(advertiser, moment)
    return sorted(found | {(since, record.ended) for since in waiting.values()})
