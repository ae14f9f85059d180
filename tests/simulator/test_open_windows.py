"""Rules that change on open windows, and beside a replay, through the same faults and traffic as every other seed."""

import asyncio
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import recounting
from kestrel.fastpath.state import State
from kestrel.slowpath.subtotals import subtotal_archive, subtotal_tail
from kestrel.timeline.records import Enforce, Switch
from kestrel.timeline.timeline import EFFECTS, Timeline
from tests.simulator import run
from tests.simulator.analyst import BY_PUBLISHER, Analyst, by_its_own_identity
from tests.simulator.clients import ADVERTISERS, Reader, Sender
from tests.simulator.oracle import Broken, require
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, leading, soon

SEEDS = range(200)


async def story(world, with_custom_rule=False, identities=False):
    world.custom_rule = with_custom_rule
    analyst, highest, window = Analyst(world, identities), {}, world.oracle._window
    recount = world.oracle.recount

    def under_the_epochs_identity(partition, advertiser, minute, epoch, *rest, **options):
        records = world.oracle.records[partition]
        if analyst.orders[epoch - 1].epoch.definition == BY_PUBLISHER:
            records = list(by_its_own_identity(records, world.settings.dedup_window_ms))
        with patch.dict(world.oracle.records, {partition: records}):
            return recount(partition, advertiser, minute, epoch, *rest, **options)

    def only_newer_epochs(reader, partition, advertiser, shown, *rest):
        key = reader, advertiser, shown["start"]
        require(shown["epoch"] >= highest.setdefault(key, 1), "P2: an older epoch replaced a newer one", shown)
        require(analyst.orders[shown["epoch"] - 1].activated, "P3: an epoch governs without being activated", shown)
        highest[key] = shown["epoch"]
        window(reader, partition, advertiser, shown, *rest)

    with patch.multiple(world.oracle, _window=only_newer_epochs, recount=under_the_epochs_identity):
        await run._story(world, lambda world: analyst.run())
    world.oracle.seen["overtaken"] = sum(order.history_only for order in analyst.orders)


@pytest.mark.parametrize("first", range(0, 16, 4))
def test_the_promises_hold_while_the_rules_keep_changing(first):
    seen = [simulate(seed, story).oracle.seen for seed in SEEDS[first : first + 4]]
    assert all(sum(each[kind] for each in seen) for kind in ("Enforce", "Switch", "overtaken", "amendment", "epoch"))


@pytest.mark.parametrize("seed", SEEDS[:4])
def test_they_hold_with_a_rule_that_hangs_too(seed):
    assert simulate(seed, partial(story, with_custom_rule=True)).oracle.seen["Screened"]


@pytest.mark.parametrize("seed", SEEDS[:8])
def test_they_hold_while_the_meaning_of_a_duplicate_keeps_changing_too(seed):
    assert simulate(seed, partial(story, identities=True)).oracle.seen["Enforce"]


@pytest.mark.parametrize("module", ["slowpath.late", "slowpath.step", "archive.repeats", "fastpath.state"])
def test_a_part_that_trusts_the_stored_verdicts_breaks_a_promise(module):
    with patch(f"kestrel.{module}.own_ranges", lambda *_: []), pytest.raises(Broken, match=r"P\d"):
        for seed in SEEDS:
            simulate(seed, partial(story, identities=True))


def a_recount_that_counts_duplicates():
    return patch.object(State, "uncounted", lambda self: np.empty(0, np.int64))


def a_recount_that_counts_again_what_was_archived_meanwhile():
    return patch.object(recounting, "subtotal_archive", lambda *job: subtotal_archive(*job[:-1], 2**53))


def a_recount_that_forgets_the_click_cap():
    return patch.object(Counter, "cap_clicks", lambda *_: None)


def a_switch_that_takes_closed_windows_too():
    enforce = EFFECTS[Enforce]

    def greedy(self, *arguments):
        with patch.object(Timeline, "closed_until", self.exact_until):
            return enforce(self, *arguments)

    return patch.dict(EFFECTS, {Enforce: greedy})


def a_standby_that_keeps_its_old_counts():
    return patch.object(State, "_outdated_from", property(lambda self: None, lambda self, value: None), create=True)


def a_slow_path_that_keeps_its_old_counts():
    return patch("kestrel.slowpath.step._Rolling.outdated_until", property(lambda self: 0, lambda self, value: None))


def a_replay_that_replaces_a_newer_epoch():
    switch = EFFECTS[Switch]

    def overreaching(self, record):
        if (replay := self.replay) and replay.epoch.number == record.epoch:
            replay.governs = replay.governs and max(replay.governs, self.exact_until)
        return switch(self, record)

    return patch.dict(EFFECTS, {Switch: overreaching})


def open_windows_that_show_the_staged_blocks():
    return patch.object(Epoch, "layer", property(lambda self: self.number))


@pytest.mark.parametrize(
    "bug",
    [
        a_recount_that_counts_duplicates,
        a_recount_that_counts_again_what_was_archived_meanwhile,
        a_recount_that_forgets_the_click_cap,
        a_switch_that_takes_closed_windows_too,
        a_standby_that_keeps_its_old_counts,
        a_slow_path_that_keeps_its_old_counts,
        a_replay_that_replaces_a_newer_epoch,
        open_windows_that_show_the_staged_blocks,
    ],
)
def test_a_planted_bug_breaks_a_promise(bug):
    with bug(), pytest.raises(Broken, match=r"P\d"):
        for seed in SEEDS:
            simulate(seed, story)


def test_windows_close_under_the_old_rules_while_a_recount_is_stuck_and_waiting_orders_share_the_next():
    async def story(world):
        stuck, analyst = True, Analyst(world)

        async def held(process, lane, function):
            while stuck and function in (subtotal_archive, subtotal_tail):
                await asyncio.sleep(1)

        with jobs_go_through(held):
            await Sender(world).run(5)
            analyst.create(rules=Rules(("p1",)))
            await soon(lambda: leading(world, 0).timeline.pending)
            timeline = leading(world, 0).timeline
            exact_until = timeline.exact_until
            for publisher in "p2", "p3":
                analyst.create(rules=Rules((publisher,)))
            await Sender(world).run(100)
            assert timeline.exact_until > exact_until and timeline.in_force.number == 1
            stuck = False
            await soon(lambda: all(leading(world, number).timeline.in_force.number == 4 for number in world.routes))
        assert world.oracle.seen["Enforce"] <= 2 * len(world.routes)
        for advertiser in ADVERTISERS:
            assert await Reader(world).read(advertiser, True)

    simulate(0, story)
