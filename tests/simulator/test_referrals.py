"""Streams whose updates come from a standby. Every run with serving processes has them half of the time."""

import asyncio
from collections import Counter
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from kestrel.load.pace import Pace
from kestrel.partition.home import Home
from kestrel.serving import referrals, rounds
from kestrel.serving.messages import Fetched, Update
from kestrel.serving.render import Watermark
from kestrel.times import TICK_S
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate
from tests.simulator.serving import Follower, ServingProcess
from tests.simulator.test_named_failures import SEED, Scene

REAL = {name: getattr(referrals, name) for name in ("LEAST_BUSY", "MARGIN", "standbys_with_room")}


def play(script):
    """It is given a scene, one stream, and how many updates with windows have come from leaders and from standbys."""
    take, updates = rounds.Rounds._take_update, Counter()

    def counted(self, channel, asked, *arguments):
        updates["standby" if asked.referral else "leader"] += bool(arguments[0].windows)
        take(self, channel, asked, *arguments)

    async def story(world):
        await (scene := Scene(world)).send("first")
        await asyncio.sleep(10)
        reader = Follower(world, "acme", False)
        with patch.object(referrals, "standbys_with_room", REAL["standbys_with_room"]):
            stream = await scene.leader.serving.reads.stream(reader.request())
            stream.attach(reader)
            await asyncio.sleep(5)
            updates.clear()
            await asyncio.wait_for(script(scene, reader, updates), 60)

    with patch.object(rounds.Rounds, "_take_update", counted), patch.object(ServingProcess, "kill"):
        simulate(SEED, story, serving=True)


async def longest_wait_s(scene, reader):
    """From an event's saving until the stream shows it, while one is sent in each tick."""
    world = scene.world

    async def wait_s(number):
        await asyncio.sleep(number * TICK_S)
        await scene.sender.send([scene.event(f"{number} {world.true_ms()}", world.true_ms())])
        saved, began = len(world.oracle.saved[scene.number]), world.loop.time()
        while reader.events_shown() < saved:
            await asyncio.sleep(0.005)
        return world.loop.time() - began

    return max(await asyncio.gather(*map(wait_s, range(120))))


def test_a_standby_sends_most_updates_and_soon():
    async def script(scene, reader, updates):
        assert await longest_wait_s(scene, reader) < 0.45
        updates.clear()
        assert await longest_wait_s(scene, reader) < 0.45
        assert updates["standby"] > updates["leader"] > 0

    play(script)


def test_streams_go_back_to_the_leader_if_its_standbys_stop_answering():
    async def script(scene, reader, updates):
        with patch.object(Home, "apply_committed", lambda _: asyncio.sleep(100)):
            await asyncio.sleep(0.2)
            updates.clear()
            assert await longest_wait_s(scene, reader) < 0.6
        assert not updates["standby"]

    play(script)


def test_a_standby_that_stands_still_would_be_caught_if_its_updates_were_not_dated():
    take = rounds.Rounds._take_from_standby

    def as_new(self, channel, asked, referral, reply):
        if isinstance(reply.outcome, Update):
            mark = replace(reply.outcome.watermark, age_ms=0)
            referral = referral._replace(began=rounds.uptime() - 0.001, taken_at=rounds.uptime(), mark=mark)
        take(self, channel, asked, referral, reply)

    async def script(scene, reader, updates):
        others = [name for name in scene.world.names if name != scene.leader.name]
        with patch("kestrel.serving.publish.STANDING_ANSWERS", 10_000):
            await asyncio.sleep(3)
            for name in others:
                scene.world.processes[name].partitions[scene.number]._apply = lambda _: False
            await asyncio.sleep(8)

    play(script)
    with patch.object(rounds.Rounds, "_take_from_standby", as_new), pytest.raises(Broken, match="P4"):
        play(script)


@pytest.mark.parametrize(
    ("own", "theirs", "is_referred"),
    [
        (Pace(0.7, 0.1), Pace(0.4, 0.1), True),
        (Pace(0.3, 0.0), Pace(0.1, 0.0), False),
        (Pace(0.7, 0.1), Pace(0.6, 0.15), False),
        (Pace(0.9, 0.1), Pace(0.2, 0.4), False),
    ],
)
def test_only_a_busy_leader_refers_and_only_to_a_standby_that_has_room(own, theirs, is_referred):
    async def script(scene, *_):
        home = scene.leader.partitions[scene.number]
        home.replica.pace = own
        for peer in home.replica.leader.peers.values():
            peer.pace = theirs
        with patch.multiple(referrals, **REAL):
            assert len(referrals.standbys_with_room(home)) == 2 * is_referred

    play(script)


@pytest.mark.parametrize("step_ms", [0, 300, 2000, 8000])
@pytest.mark.parametrize(("gained_ms", "now"), [(0, 10.5), (400, 10.5), (0, 12.4), (2900, 13.1)])
def test_no_step_of_log_time_makes_a_standbys_update_seem_younger_than_it_is(gained_ms, now, step_ms):
    """Bug 1740. The leader's answer was 50 ms old at an uptime of 10."""
    referral = referrals.Referral("n0", "n1", Watermark(5, 1000, 0, 0, 50), 10.0, 10.01)
    mark, taken = Watermark(6, 1000 + gained_ms + step_ms, 0, 0, None), []
    update, taker = Update(mark, None, {}, [], [], [], [], [], [], False, True), Mock(_wary_until={})
    taker._take_update = lambda channel, asked, *rest: taken.append(rest)
    with patch.object(rounds, "uptime", lambda: now):
        rounds.Rounds._take_from_standby(taker, None, None, referral, Fetched(0, update, goes_on=True))
    for dated, began, goes_on in taken:
        assert now - began + dated.watermark.age_ms / 1000 >= now - 9.95 - gained_ms / 1000 - 1e-9
        assert now < 11 or not goes_on
    assert taken or step_ms or now > 11


@pytest.mark.parametrize(("behind_s", "is_dropped"), [(0.0, False), (0.15, False), (0.25, True), (0.5, True)])
def test_a_standby_that_answers_but_falls_behind_is_dropped_before_its_referral_ends(behind_s, is_dropped):
    referral, now = referrals.Referral("n0", "n1", Watermark(5, 1000, 0, 0, 50), 10.0, 10.01), 10.51
    mark, taker = Watermark(6, 1500 - round(1000 * behind_s), 0, 0, None), Mock(_wary_until={})
    update = Update(mark, None, {}, [], [], [], [], [], [], False, True)
    with patch.object(rounds, "uptime", lambda: now):
        rounds.Rounds._take_from_standby(taker, None, None, referral, Fetched(0, update, goes_on=True))
    assert not referral.has_ended(now)
    assert taker._take_update.call_args.args[-1] is not is_dropped
    assert ("n0" in taker._wary_until) is is_dropped
