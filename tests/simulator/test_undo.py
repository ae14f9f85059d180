"""Undoing epochs through takeovers, while late and resent events keep coming.

The oracle is told which rules each minute had by a model that shares nothing with `epochs/undo.py`.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from unittest.mock import patch

import pytest

from kestrel.counting.epoch import Rules
from kestrel.epochs import undo
from kestrel.epochs.ordering import NewEpoch, activate, draft
from kestrel.epochs.undo import Beginnings
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.timeline.records import BeginEpoch, Enforce, Prepare, Staged, Switch
from tests.simulator import run
from tests.simulator.analyst import Analyst
from tests.simulator.clients import ADVERTISERS, HISTORY_MINUTES, Reader, Sender
from tests.simulator.oracle import Broken, require
from tests.simulator.run import simulate
from tests.simulator.test_epoch_takeovers import DOWN_S, PATIENCE_S, arrived_during_recounts, check_raw_log, failing_at
from tests.simulator.test_hard_times import leading, soon


class Undoer(Analyst):
    def __init__(self, world):
        super().__init__(world)
        self.first = world.start_ms // MINUTE_MS - HISTORY_MINUTES
        self._enforced = defaultdict(dict)
        """For each partition: the first open minute when each epoch, or a newer one, took over."""

    @contextlib.contextmanager
    def watching(self):
        oracle = self.world.oracle
        exempted, recount = oracle.exempted, oracle.recount

        def applied(partition, timeline):
            for number in range(2, timeline.in_force.number + 1):
                self._enforced[partition].setdefault(number, timeline.closed_until)
            exempted(partition, timeline)

        def under_the_minutes_rules(partition, advertiser, minute, epoch, *rest, **options):
            with patch.dict(oracle.rules, {epoch: self.rules_of(partition, minute, epoch)}):
                return recount(partition, advertiser, minute, epoch, *rest, **options)

        with patch.multiple(oracle, exempted=applied, recount=under_the_minutes_rules):
            yield

    def rules_of(self, partition, minute, number):
        if undone := self.orders[number - 1].undo:
            earlier = (each for each in range(undone - 1, 0, -1) if self._reaches(partition, minute, each))
            return self.rules_of(partition, minute, next(earlier))
        return self.orders[number - 1].epoch.rules

    def _reaches(self, partition, minute, number):
        order = self.orders[number - 1]
        if number == 1 or not order.activated:
            return number == 1
        is_new = minute >= self._enforced[partition].get(number, END_OF_TIME)
        if order.undo:
            replayed = any(self._reaches(partition, minute, each) for each in range(order.undo, number))
        else:
            replayed = order.replay_from is not None and minute >= order.replay_from
        return replayed and not is_new if order.history_only else replayed or is_new

    async def settle(self):
        """As the endpoint requires, before it takes an undo."""
        await soon(lambda: all(self.has_ended(each) for each in self.orders[1:] if each.replay_from), PATIENCE_S)
        newest = max(each.epoch.number for each in self.orders if each.activated)
        replays = [each.epoch.number for each in self.orders[1:] if each.replay_from and not each.cancelled]

        def has_applied_all(timeline):
            """A new leader may have yet to apply what the last one did."""
            return timeline.in_force.number == newest and all(timeline.has_finished(each, True) for each in replays)

        await soon(lambda: all(each and has_applied_all(each) for each in self._timelines()), PATIENCE_S)

    def _timelines(self):
        return [(partition := leading(self.world, number)) and partition.timeline for number in self.world.routes]

    async def undo(self, number):
        await self.settle()
        history = [Beginnings(timeline.floor, timeline.beginnings()) for timeline in self._timelines()]
        return self.store(draft(NewEpoch(undo=number), self.orders, history))

    async def check(self):
        """No minute that the last epoch had to reach is left under other rules."""
        await self.settle()
        for partition, timeline in enumerate(self._timelines()):
            for minute in range(max(timeline.floor, self.first - 1), timeline.closed_until + 3):
                has = self.rules_of(partition, minute, timeline.epoch_of(minute).number)
                require(has == self.rules_of(partition, minute, len(self.orders)), "an undo left a minute out", minute)

    async def run(self):
        """Returns the last epoch's number."""
        while self.world.loop.time() < run.FAULTS_S:
            replay = self.replay() if self.random.random() < 0.5 else None
            for _ in range(self.random.randint(1, 3)):
                await asyncio.sleep(self.random.expovariate(1 / 8))
                self.create()
            if replay:
                self.store(activate(replay, self.orders, True))
            await self.undo(self.random.randint(2, len(self.orders)))
        await self.check()
        return len(self.orders)


async def through_random_faults(world):
    undoer = Undoer(world)
    with undoer.watching():
        await run._story(world, lambda world: undoer.run())


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_while_epochs_are_undone(seed):
    assert simulate(seed, through_random_faults).oracle.seen["Switch"]


def through_takeovers(kind, how, arrived):
    async def story(world):
        undoer, failures = Undoer(world), []

        async def enforce(rules):
            number = undoer.create(rules=rules).epoch.number
            await soon(lambda: all(t and t.in_force.number == number for t in undoer._timelines()), PATIENCE_S)

        with undoer.watching():
            async with asyncio.TaskGroup() as tasks:
                clients = [tasks.create_task(Reader(world).run()), tasks.create_task(Reader(world).chase_old_leaders())]
                clients += [tasks.create_task(Sender(world).run(float("inf"))) for _ in range(2)]
                await enforce(Rules(("p1",)))
                await asyncio.sleep(60)
                replay = undoer.create(undoer.first + 1, Rules(("p2",), max_clicks_per_user=1))
                await enforce(Rules(("p3",)))
                undoer.store(activate(replay, undoer.orders, True))
                await undoer.settle()
                with failing_at(world, kind, how, failures):
                    for number in 4, 3, 6:  # What overtook a replay, that replay, and then that undo itself.
                        await undoer.undo(number)
                        await undoer.check()
                        await asyncio.sleep(3 * DOWN_S)
                for client in clients:
                    client.cancel()
            assert failures and sum(route.term for route in world.routes.values()) > len(world.routes)
            for advertiser in ADVERTISERS:
                while not await Reader(world).read(advertiser, True):
                    await asyncio.sleep(1)
                check_raw_log(world, advertiser)
        arrived.update(arrived_during_recounts(world))

    return story


@pytest.mark.parametrize("how", ["crash", "cut"])
@pytest.mark.parametrize("kind", [BeginEpoch, Prepare, Enforce, Staged, Switch], ids=lambda kind: kind.__name__)
def test_an_undo_holds_through_a_takeover_at(kind, how):
    arrived = Counter()

    def has_met_every_kind():
        return {late for late, _ in arrived} == {duplicate for _, duplicate in arrived} == {False, True}

    # Every seed must keep the promises. Further ones run only until each kind of record has met a recount.
    for seed in range(8):
        if not has_met_every_kind():
            simulate(seed, through_takeovers(kind, how, arrived))
    assert has_met_every_kind()


def test_an_undo_that_gives_all_minutes_the_same_rules_breaks_a_promise():
    before = undo.before

    def only_the_last(*arguments):
        past = before(*arguments)
        return type(past)(past.start, past.sources[-1:])

    with patch.object(undo, "before", only_the_last), pytest.raises(Broken, match="P3"):
        simulate(0, through_takeovers(Switch, "crash", Counter()))
