"""Rules, orders and duties that go wrong, while live counting has to go on."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs.retention import describe_hold
from kestrel.node import duties
from kestrel.partition.screen import Screen
from kestrel.timeline.records import Exempt
from tests.simulator import custom_rule, run
from tests.simulator.clients import ADVERTISERS, Reader, Sender
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, order, soon

SEEDS = [seed for seed in range(320) if custom_rule.is_injected(seed)]


@pytest.mark.parametrize("seed", SEEDS[:8])
def test_the_promises_hold_through_faults_with_a_rule_that_hangs(seed):
    assert simulate(seed).oracle.exempt


def a_decision_that_stays_out_of_the_log():
    return patch("kestrel.partition.intake.Exempt", lambda exemptions: Exempt(()))


def a_replay_that_does_not_screen():
    return patch("kestrel.epochs.staging.screen_range", lambda *arguments: ())


def an_exemption_that_is_one_event_off():
    def shifted(exemptions, admitted):
        return [(number, replace(each, first=each.first + 1, last=each.last + 1)) for number, each in exemptions]

    return patch("kestrel.partition.intake._among_written", shifted)


@pytest.mark.parametrize(
    "bug", [a_decision_that_stays_out_of_the_log, a_replay_that_does_not_screen, an_exemption_that_is_one_event_off]
)
def test_a_planted_bug_in_screening_breaks_a_promise(bug):
    with bug(), pytest.raises(Broken, match=r"P\d"):
        for seed in SEEDS:
            simulate(seed)


def test_events_are_screened_under_an_epoch_from_the_moment_its_activation_is_written():
    async def story(world):
        world.collect = lambda names: None
        await Sender(world).run(3)
        late = world.start_ms - 120_000
        order(world, Epoch(2, Rules(custom={custom_rule.NAME: {}})), activated=True)
        sender, expect, sent = Sender(world), Screen.expect, []

        def send_at_once(screen, number):
            expect(screen, number)
            for partition in (leading(world, each) for each in world.routes):
                if partition.screen is screen:
                    [chunk] = sender._route([{**sender.event(), "time": late, "user_agent": "poison"}])
                    sent.append(screen.scopes(partition.timeline, [chunk]))

        with patch.object(Screen, "expect", send_at_once):
            await soon(lambda: len(sent) == len(world.routes))
        assert all([scope.epoch.number for scope in scopes] == [2] for scopes in sent)

    simulate(0, story)


def test_a_stored_order_that_no_log_can_hold_stops_nothing():
    async def story(world):
        order(world, Epoch(2, Rules(custom={custom_rule.NAME: {"limit": 18446744073709551621}})), activated=True)
        await Sender(world).run(10)
        order(world, Epoch(3, Rules(("p1",))), activated=True)
        await soon(lambda: leading(world, 0).timeline.schedule[-1][1].number == 3)

    simulate(0, story)


@pytest.mark.parametrize(
    ("name", "duty"), [("slowpath.duties.plan_compaction", "compaction"), ("node.duties.replicate", duties.REPLICATING)]
)
def test_a_duty_that_raises_is_shown_and_retried_while_counting_goes_on(name, duty):
    async def story(world):
        with patch(f"kestrel.{name}", side_effect=ZeroDivisionError("oops")):
            await Sender(world).run(8)
            partition = leading(world, 0)
            assert f"{duty} is failing: ZeroDivisionError: oops" in partition.trouble.describe()
            assert await Reader(world).read(ADVERTISERS[0], True)
        await soon(lambda: not partition.trouble, 60)
        assert partition.leading

    simulate(0, story)


def test_a_staged_epoch_holds_retention_only_so_long_and_can_still_be_activated():
    async def story(world):
        epoch = Epoch(2, Rules(("p1",)))
        order(world, epoch)
        await Sender(world).run(30)
        partition = leading(world, 0)
        timeline, view = partition.timeline, partition.node.view
        start = timeline.replay.start
        await soon(lambda: any("is waiting for" in line for line in describe_hold(view, partition)), 400)
        assert timeline.floor == start
        await Sender(world).run(world.loop.time() + 150)
        assert start < timeline.floor == timeline.replay.start and "is expiring" in describe_hold(view, partition)[0]
        order(world, epoch, activated=True)
        await soon(lambda: not timeline.replay, 200)
        await asyncio.sleep(5)
        for advertiser in ADVERTISERS:
            assert await Reader(world).read(advertiser, True)
        assert world.oracle.seen["epoch"] and not describe_hold(view, partition)

    with patch.object(run, "RETENTION_MS", (180_000,)):
        simulate(0, story)
