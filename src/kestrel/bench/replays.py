"""Puts the standard rules in force, and keeps a replay running for the whole measured time."""

import asyncio
import math
import time
from contextlib import suppress
from itertools import cycle
from typing import Any

from kestrel.bench.api import Api, Declined
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Plan, sleep_until
from kestrel.bench.processes import say
from kestrel.bench.rules import FIXED, LIVE, RuleSet
from kestrel.errors import Unavailable

NOTE = "kestrel bench"
PROGRESS_SLOT_S = 2.0
_POLL_S = 0.25
_FINISHED = ("active", "cancelled")
_HALTED = ("cancelled", "failed")
_BOUNDARY_MARGIN_S = 4.0
_CUTOVER_S = 10.0
"""Allowed for a cutover, once the windows before it have closed."""


async def _unfinished(api: Api) -> list[dict[str, Any]]:
    return [epoch for epoch in (await api.json("GET", "/v1/epochs"))["epochs"] if epoch["state"] not in _FINISHED]


async def _create(api: Api, rules: RuleSet, **options: Any) -> int:
    note = f"{NOTE} {time.time_ns()}"
    try:
        return int(
            (await api.json("POST", "/v1/epochs", {"rules": rules.document(), "note": note, **options}))["epoch"]
        )
    except Declined as error:
        # An earlier attempt may have taken effect through a gateway that then died.
        ours = [epoch for epoch in await _unfinished(api) if epoch.get("note") == note] if error.status == 409 else []
        if not ours:
            raise
        return int(ours[0]["epoch"])


async def _wait_for_quiet(api: Api, patience: float) -> None:
    """Cancels what an earlier run left. Someone else's epoch is left alone."""
    deadline = time.time() + patience
    while unfinished := await _unfinished(api):
        epoch = unfinished[0]
        if not epoch.get("note", "").startswith(NOTE) or time.time() > deadline:
            raise Unavailable(f"epoch {epoch['epoch']} is {epoch['state']}; see `kestrel replay watch`, then run again")
        with suppress(Declined):
            await api.request("POST", f"/v1/epochs/{epoch['epoch']}/cancel")
        await asyncio.sleep(_POLL_S)


async def enforce_rules(api: Api, ahead: float, settle: float) -> float:
    """Returns the moment from which new windows are under the standard rules."""
    await _wait_for_quiet(api, settle)
    # Near a minute's end, partitions would start the epoch at different minutes.
    while not 1 <= (time.time() + ahead) % 60 < 60 - _BOUNDARY_MARGIN_S:
        await asyncio.sleep(_POLL_S)
    epoch = await _create(api, LIVE)
    governs_from = ((time.time() + ahead) // 60 + 1) * 60
    while (state := (await api.json("GET", f"/v1/epochs/{epoch}"))["state"]) != "active":
        if state in _HALTED or time.time() > governs_from + settle:
            raise Unavailable(f"epoch {epoch}, with the benchmark's rules, is {state} and not active")
        await asyncio.sleep(_POLL_S)
    return governs_from


async def change_rules(api: Api, plan: Plan, every: float, measures: Measures) -> None:
    """Swaps the rule sets on the open windows, and times each order until it is active."""
    for turn, rules in zip(range(math.ceil(plan.load.duration / every - 0.5)), cycle((FIXED, LIVE))):
        await sleep_until(plan.start + (turn + 0.5) * every)
        began = time.time()
        epoch = await _create(api, rules)
        while (state := (await api.json("GET", f"/v1/epochs/{epoch}?lists=false"))["state"]) != "active":
            if state in _HALTED or time.time() > began + plan.load.settle:
                return measures.fail(f"epoch {epoch}, which changes the rules, is {state} and not active")
            await asyncio.sleep(_POLL_S / 2)
        measures.histogram("rule_change").add(seconds := time.time() - began)
        say(f"epoch {epoch} was in force after {seconds:.1f} s")


def activation_time(plan: Plan) -> float:
    """As late as still lets the cutover fall in the measured time, since a replay that waits for it does no work."""
    boundary = (plan.end - plan.load.lateness - _CUTOVER_S) // 60 * 60
    moment = boundary - plan.load.ahead - _BOUNDARY_MARGIN_S
    return moment if moment > plan.start else plan.end - 1


class Replays:
    """Stages and cancels replays one after another. One of them is activated and followed to its cutover."""

    def __init__(self, api: Api, plan: Plan, first_minute: int, measures: Measures) -> None:
        self._api, self._plan, self._first_minute, self._measures = api, plan, first_minute, measures
        self._progressing: set[int] = set()
        self._switched = False

    async def run(self) -> None:
        await sleep_until(self._plan.begin)
        try:
            while time.time() < self._plan.end or not self._switched:
                await self._replay()
        except (Declined, Unavailable) as error:
            self._measures.fail(f"the replay did not finish: {error}")
        self._measures.add("replay_progressing_s", len(self._progressing) * PROGRESS_SLOT_S)

    async def _replay(self) -> None:
        plan = self._plan
        rules = LIVE if self._switched else FIXED
        epoch = await _create(self._api, rules, replay_from=self._first_minute * 60_000, activate=False)
        self._measures.add("replays")
        done, moved, activated = 0, time.time(), False
        while True:
            await asyncio.sleep(_POLL_S)
            status = await self._api.json("GET", f"/v1/epochs/{epoch}?lists=false")
            now, state = time.time(), status["state"]
            if status["events_done"] > done:
                self._note_progress(status["events_done"] - done, now)
                done, moved = status["events_done"], now
            if state == "active":
                self._switched = True
                self._measures.peak("cutover_at", now - plan.start)
                say(f"epoch {epoch} is active, after a replay of {done:,} events")
                return
            if state in _HALTED or now > max(plan.deadline, moved + plan.load.settle):
                raise Unavailable(f"epoch {epoch} is {state}, with {done:,} of {status['events_total']:,} events done")
            if not activated and not self._switched and now >= activation_time(plan):
                await self._api.request("POST", f"/v1/epochs/{epoch}/activate", {"history_only": True})
                activated = True
            elif not activated and (state == "staged" or now >= plan.end):
                await _wait_for_quiet(self._api, plan.load.settle)
                return

    def _note_progress(self, events: int, now: float) -> None:
        if self._plan.measures(now):
            self._measures.add("replayed", events)
            self._progressing.add(int((now - self._plan.start) / PROGRESS_SLOT_S))
