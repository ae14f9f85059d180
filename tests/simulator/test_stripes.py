"""Partitions that are spread over stripes and gathered again, through the same faults as every other seed."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.counting.epoch import Epoch, Exemption, Rules
from kestrel.epochs.orders import Order
from kestrel.errors import Conflict
from kestrel.fastpath.striped_counts import StripedCounts
from kestrel.log.messages import Fitness
from kestrel.partition.home import Home
from kestrel.partition.shard import EARLY_S, Shard
from kestrel.partition.stripe import StripeShard
from kestrel.partition.submit import Outcome, Part, Submit
from kestrel.slowpath.untried import append_unserved, exempting
from kestrel.stripes import ending, gathering, recounting, reporting
from kestrel.timeline import records
from kestrel.timeline.stripes import Spread
from kestrel.timeline.timeline import EFFECTS, Timeline
from tests.simulator import custom_rule, lost_files, run, stripes
from tests.simulator.analyst import BY_PUBLISHER, Analyst
from tests.simulator.checking import Broken, require
from tests.simulator.clients import Reader
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.oracle import receipt_of
from tests.simulator.process import Background, Session, call
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene

PATIENCE_S = 40


@pytest.mark.parametrize("seed", [0, 1, 8, 12, 25, 27, 412, 21306, 21443])
def test_the_promises_hold_while_partitions_are_spread_and_gathered(seed):
    seen = simulate(seed, spread=True).oracle.seen
    assert seen["gathered events"] and seen["Passed"] and seen["provisional"] and seen["amendment"]


def test_polls_and_streams_keep_them_too():
    assert simulate(0, serving=True, spread=True).oracle.seen["gathered events"]


async def changing_rules(world):
    world.custom_rule = world.random.random() < 0.4
    await run._story(world, lambda world: Analyst(world).run())


def test_rules_keep_changing_on_a_spread_partition():
    seen = simulate(0, changing_rules, spread=True).oracle.seen
    assert seen["Recounted"] > 10 and seen["Enforce"] > 5


def test_a_partition_without_stripes_logs_nothing_for_them():
    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        await scene.watch_until_exact()

    world = simulate(SEED, story)
    assert not world.oracle.seen.keys() & {"Planned", "Gathered", "Announced", "Recounted"}
    assert not any(key.startswith("layouts/") for key in world.documents)


# Planted bugs


def gathering_twice():
    gather = EFFECTS[records.Gathered]

    def forgetful(timeline, record):
        if took_effect := gather(timeline, record):
            for (stripe, *_), stretch in zip(timeline.spread.seats(), record.stretches, strict=True):
                stripe.gathered = stretch.after if stretch.events and timeline.position % 2 else stripe.gathered
        return took_effect

    return patch.dict(EFFECTS, {records.Gathered: forgetful})


def closing_alone():
    return patch.object(Timeline, "closes_by_time", property(lambda self: self.following is None))


def opening_before_draining():
    drain, open_stripes = EFFECTS[records.Drained], EFFECTS[records.Opened]

    def hasty(timeline, record):
        with patch.object(Spread, "has_stopped", True):
            return drain(timeline, record) and open_stripes(timeline, record)

    return patch.dict(EFFECTS, {records.Drained: hasty})


def dropping_a_log_early():
    released_to = gathering.released_to

    def generous(timeline, seat):
        return replace(released_to(timeline, seat), through=seat.stripe.gathered)

    return patch.object(gathering, "released_to", generous)


def reading_without_a_round():
    return patch.object(Home, "confirm", Home.confirm_leadership)


def an_as_of_that_ignores_the_stripes():
    return patch.object(Timeline, "as_of", property(lambda self: self.time))


def new_stripes_that_inherit_no_ids():
    return patch("kestrel.stripes.loading.remember", lambda *_: None)


def a_checkpoint_without_the_stripes_counts():
    return patch.object(StripedCounts, "export", lambda self: (b"", b""))


FIRST_SEED = {
    gathering_twice: 0,
    closing_alone: 9,
    opening_before_draining: 2,
    dropping_a_log_early: 0,
    reading_without_a_round: 0,
    an_as_of_that_ignores_the_stripes: 4,
    new_stripes_that_inherit_no_ids: 0,
    a_checkpoint_without_the_stripes_counts: 0,
}
"""An outdated entry costs only time."""


@pytest.mark.parametrize("bug", FIRST_SEED, ids=lambda bug: bug.__name__)
def test_a_planted_bug_is_caught(bug):
    with bug(), pytest.raises(Broken, match=r"P\d"):
        for turn in range(40):
            simulate((FIRST_SEED[bug] + turn) % 40, spread=True)


# Scripts


class SpreadScene(Scene):
    @property
    def timeline(self):
        return self.leader.partitions[self.number].timeline

    async def settle(self):
        async with asyncio.timeout(PATIENCE_S):
            while not (self._is_led() and stripes.is_settled(self.world, self.number, self.timeline)):
                await asyncio.sleep(0.05)

    async def spread(self, count):
        stripes.wish(self.world, self.number, count)
        await self.settle()

    async def end_with(self, impressions):
        async with asyncio.timeout(PATIENCE_S + 60):
            assert (await self.watch_until_exact())[-1][2] == impressions
        assert not self.leader.partitions[self.number].state.differences

    async def trust_disks(self, log, images):
        """The log's disks all go back to these images, and the operator accepts the loss."""
        world = self.world
        await asyncio.sleep(2)  # So that the metadata store has witnessed more.
        kill_all(world)
        restart_on(world, log, images)
        await asyncio.sleep(2)
        world.plans[log] = replace(world.plans[log], trust_disks_in_term=world.routes[log].term)
        world.announce()
        async with asyncio.timeout(PATIENCE_S):
            while not (world.routes[log].loss and world.routes[log].loss.accepted_term):
                await asyncio.sleep(0.1)
        self.reader = Reader(world)
        await asyncio.sleep(5)
        await self.settle()

    def _is_led(self):
        partition = self.world.routes[self.number].leader and self.leader.partitions.get(self.number)
        return bool(partition and self.leader.alive and partition.leading)


def test_a_resend_is_a_duplicate_across_every_resize():
    async def story(world):
        scene, ids = SpreadScene(world), []
        for count in 2, 3, 1, 0, 4, 0:  # The window closes on the way, so the later ones are late.
            ids += [f"{len(ids)}-{index}" for index in range(6)]
            await scene.send(*ids)
            assert (await scene.window())[2] == len(ids)
            await scene.spread(count)
        await scene.end_with(len(ids))
        assert (await scene.window())[1] == "amendment"

    simulate(SEED, story)


def test_an_epoch_with_its_own_identity_brings_the_partition_back_to_one_log():
    async def story(world):
        scene, analyst = SpreadScene(world), Analyst(world)
        await scene.spread(3)
        await scene.send("a1", "b1", "c1", "d2", "e2")
        analyst.store(Order(Epoch(2, Rules(), BY_PUBLISHER), None, activated=True))
        async with asyncio.timeout(PATIENCE_S):
            while scene.timeline.in_force.number < 2:
                await asyncio.sleep(0.05)
        await scene.send("f1", "g3")
        with pytest.raises(Conflict, match="its own `identity`"):
            await call(world, "client", scene.leader.name, layouts.CheckSpreading(scene.number), 2)
        assert not scene.timeline.spread.stripes and scene.timeline.epoch_of(scene.minute).number == 2
        with patch.object(world.oracle, "answered"):  # It knows events only by their ids.
            assert (await scene.window())[2] == 3
            await scene.end_with(3)

    simulate(SEED, story)


def test_new_custom_rules_wait_for_a_stripe_that_lacks_them_and_its_counts_do_not():
    async def story(world):
        scene, rules = SpreadScene(world), Rules(custom={custom_rule.NAME: {}})
        await scene.spread(2)
        with patch("kestrel.stripes.rules.supports_all", lambda epochs, *_: all(each.number == 1 for each in epochs)):
            await scene.send("first")
            Analyst(world).create(rules=rules)
            for count in range(2, 60):
                await scene.sender.send([scene.event(str(count), world.start_ms) | {"user_agent": "human"}])
                async with asyncio.timeout(0.5):
                    assert (await scene.window())[2] == count
            assert not scene.timeline.pending.screened
        async with asyncio.timeout(PATIENCE_S):
            while scene.timeline.in_force.number < 2:
                await asyncio.sleep(0.05)

    simulate(SEED, story)


MOVES = ["Planned", "Drained", "Announced", "Adopted", "Passed", "Cutover", "Opened"]


@pytest.mark.parametrize("victim", ["leader", "everyone", "metadata"])
@pytest.mark.parametrize("move", MOVES)
def test_a_resize_goes_on_after_a_failure_at_any_move(move, victim):
    async def fail(world, log):
        if victim == "metadata":
            world.meta_down = True
        elif victim == "leader":
            world.processes[world.routes[log].leader].crash()
        else:
            kill_all(world)
        await asyncio.sleep(3)
        world.meta_down = False
        world.announce()
        for name in world.names:
            world.start(name)

    async def story(world):
        scene, reached, observe = SpreadScene(world), asyncio.Future(), world.oracle.merger.took_effect

        def watch(log, entry, record, timeline):
            observe(log, entry, record, timeline)
            if type(record).__name__ == move and not reached.done():
                reached.set_result(log)

        await scene.spread(2)
        await scene.send(*"abcdef")
        world.oracle.merger.took_effect = watch
        stripes.wish(world, scene.number, 3)
        await asyncio.gather(fail(world, await reached), scene.send(*"defghi"))
        await scene.settle()
        await scene.send(*"abcghijk")
        await scene.end_with(11)

    simulate(SEED, story)


def gathering_past_a_barrier():
    return patch.object(reporting, "stretch_limit", lambda state, request: state.position)


def a_barrier_that_binds_only_once_it_is_applied():
    return patch.object(StripeShard, "_adopting", property(lambda self: None, lambda self, value: None), create=True)


@pytest.mark.parametrize("bug", [None, gathering_past_a_barrier, a_barrier_that_binds_only_once_it_is_applied])
def test_events_that_arrive_just_behind_a_stripes_copy_of_a_barrier_obey_it(bug):
    async def story(world):
        scene, propose, sent = SpreadScene(world), Shard.propose, []

        async def with_an_event_behind(partition, record, *positions):
            if isinstance(record, records.Adopted):
                (chunk,) = scene.sender._route([scene.event(f"behind-{len(sent)}", world.start_ms)])
                part = Part(partition.number, chunk.rows, 1, chunk.min_time, chunk.max_time, chunk.size)
                sent.append(session := Session("g"))
                partition.node.network.handlers[Submit](session, Submit([part]))
            return await propose(partition, record, *positions)

        await scene.spread(1)
        await scene.send("a")
        with patch.object(Shard, "propose", with_an_event_behind):
            await scene.watch_until_exact()
            await scene.spread(0)
        outcomes = [each.reply.result().replies[0][1].outcomes for each in sent]
        require(outcomes[0] == bytes([Outcome.PENDING]), "P6: an event was saved in a closed window")
        require(outcomes[1] == bytes([Outcome.REFUSED]), "P1: a drained stripe took an event")
        await scene.end_with(2)

    if bug is None:
        simulate(SEED, story)
    else:
        with bug(), pytest.raises(Broken, match=r"P[16]"):
            simulate(SEED, story)


def test_events_that_reach_a_new_stripe_during_the_pause_are_saved_when_it_opens():
    async def story(world):
        scene = SpreadScene(world)
        await scene.send("a")
        stripes.wish(world, scene.number, 1)
        while not scene.timeline.spread.is_draining:
            await asyncio.sleep(0.001)
        (chunk,) = scene.sender._route([scene.event(name, world.start_ms) for name in "ab"])
        (log,) = layouts.of_timeline(scene.timeline).destinations
        part = Part(log, chunk.rows, chunk.count, chunk.min_time, chunk.max_time, chunk.size)
        while True:
            began = world.loop.time()
            result = (await call(world, "client", world.routes[log].leader, Submit([part]), 2)).replies[0][1]
            if result.status != "not_leader":
                break
            assert world.loop.time() - began > EARLY_S
        assert (result.status, result.outcomes) == ("done", b"") and (await scene.window())[2] == 2

    simulate(SEED, story)


def test_a_silent_stripe_stops_as_of_and_closings_and_nothing_is_lost():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(2)
        await scene.send(*"abcdef")
        await scene.window()
        silent, answer = scene.timeline.spread.stripes[0].number, reporting.Reporter._work

        async def unless_silent(self, partition, request):
            while partition.number == silent:
                await asyncio.sleep(0.1)
            return await answer(self, partition, request)

        with patch.object(reporting.Reporter, "_work", unless_silent):
            since = world.true_ms()
            await scene.send(*"ghijkl")
            await scene.until(scene.closes_at + 5000)
            assert await scene.reader.read("acme", confirmed=True) is None
            stale = await scene.reader.read("acme", confirmed=False, node=scene.leader.name)
            assert stale.watermark.as_of <= since and scene.timeline.closed_until == scene.minute
            silent = None
        await scene.end_with(12)
        assert (await scene.window())[1] == "close"

    simulate(SEED, story)


def test_no_poll_or_stream_shows_open_windows_while_the_stripes_are_counted_again():
    async def story(world):
        scene, count = SpreadScene(world), recounting.count_striped

        async def slowly(*job):
            await asyncio.sleep(5)
            return await count(*job)

        for home in range(world.settings.partitions):
            stripes.wish(world, home, 2)
        await scene.settle()
        await scene.until(scene.closes_at)
        sending = asyncio.create_task(scene.sender.run(world.loop.time() + 25))
        await asyncio.sleep(10)
        with patch.object(recounting, "count_striped", slowly):
            for home in range(world.settings.partitions):  # This record makes all folds outdated.
                partition = world.processes[world.routes[home].leader].partitions[home]
                append_unserved(partition, exempting(partition.timeline, [(1, Exemption("any", 0, 0, 0, 0))]))
            await sending
        assert world.oracle.seen["Recounted"]

    simulate(SEED, story, serving=True)


def test_a_resend_is_a_duplicate_after_a_stripes_index_was_rebuilt():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(2)
        await scene.send(*"abcdef")
        await scene.end_with(6)
        lost_files.lose(world, lost := next(file for file in scene.timeline.select("index") if file.share))
        async with asyncio.timeout(lost_files.MENDED_S):
            while lost.name in scene.timeline.files:
                await asyncio.sleep(0.1)
        await scene.send(*"abcdef")
        assert (await scene.window())[2] == 6

    simulate(SEED, story)


def test_a_resize_waits_for_a_lost_archive_that_the_running_folds_do_without():
    async def story(world):
        scene = SpreadScene(world)
        await scene.send("a", "b")
        await scene.leader.partitions[scene.number].archive_all_written()
        put_back = lost_files.lose(world, scene.timeline.select("archive")[0])
        stripes.wish(world, scene.number, 2)
        await asyncio.sleep(6)
        assert scene.timeline.spread.resize and not scene.timeline.uncounted()
        put_back()
        await scene.settle()

    simulate(SEED, story)


def test_a_reader_of_old_records_waits_for_a_step_only_if_stripes_hold_late_events_of_its_hours():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        await scene.send("a")
        home = scene.leader.partitions[scene.number]
        await home.until(lambda: not scene.timeline.closings)
        async with home.stepping:
            await scene.window()
            await asyncio.wait_for(home.archive_stripes(scene.timeline.position, 0, scene.minute), 0.01)
            sending = asyncio.create_task(scene.sender.send([scene.event("late", world.start_ms - 120_000)]))
            await asyncio.sleep(0.5)
            await asyncio.wait_for(home.archive_stripes(scene.timeline.position, 0, scene.minute - 60), 0.01)
            with pytest.raises(TimeoutError):
                minutes = scene.minute - 2, scene.minute - 1
                await asyncio.wait_for(home.archive_stripes(scene.timeline.position, *minutes), 1)
        await sending

    simulate(SEED, story)


def test_a_finished_part_is_kept_from_garbage_collection_while_it_waits_for_another():
    async def story(world):
        scene, run_step, may_end = SpreadScene(world), Background.run, asyncio.Event()

        async def slow_for_one(workers, lane, function, *arguments):
            if lane == "step" and arguments[0].partition == scene.timeline.spread.stripes[1].number:
                await may_end.wait()
            return await run_step(workers, lane, function, *arguments)

        await scene.spread(2)
        await scene.send(*"abcdef")
        await scene.window()
        with patch.object(Background, "run", slow_for_one):
            step = scene.leader.spawn(scene.leader.partitions[scene.number].archive_all_written())
            await asyncio.sleep(3)
            written = {f"{scene.number}/{path.name}" for path in world.folder.glob(f"files/{scene.number}/*")}
            assert written and written == scene.leader.files.spreading
            may_end.set()
            await step
        assert written <= scene.timeline.files.keys() and not scene.leader.files.spreading

    simulate(SEED, story)


def test_a_stripe_that_has_lost_records_is_replaced_and_its_receipts_say_so():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        await scene.send("a", "b")
        await asyncio.sleep(0.5)
        log = scene.timeline.spread.stripes[0].number
        old, sound_cursor = images_of(world, log), scene.timeline.position
        async with scene.leader.partitions[scene.number].stepping:
            await scene.send("c", "d", "e")
            (chunk,) = scene.sender._route([scene.event("late", world.start_ms - 120_000)])
            late = await scene.sender._submit(replace(chunk, partition=log))
            assert list(late.outcomes) == [Outcome.PENDING] and (await scene.window())[2] == 5
            cursor = scene.reader.cursors["acme"]
            await scene.trust_disks(log, old)
        assert scene.timeline.has_lost(cursor) and not scene.timeline.has_lost(sound_cursor)
        assert scene.timeline.spread.stripes[0].number != log and (await scene.window())[2] == 2
        with pytest.raises(Conflict, match="lost"):
            await call(world, "client", scene.leader.name, receipt_of(log, late), 2)
        await scene.send("a", "c")
        await scene.end_with(3)

    simulate(SEED, story)


@pytest.mark.parametrize(("resized", "deleted"), [(False, False), (True, False), (True, True)])
def test_a_home_that_has_lost_records_keeps_what_its_stripes_still_hold(monkeypatch, resized, deleted):
    may_go, keepers = ending._Ending._may_go, []

    async def unless_kept(self):
        """Otherwise an ended log may be deleted just before the nodes are killed."""
        return self._node not in keepers and await may_go(self)

    monkeypatch.setattr(ending._Ending, "_may_go", unless_kept)

    async def story(world):
        scene = SpreadScene(world)
        keepers.extend(() if deleted else world.processes.values())
        await scene.spread(2)
        await scene.send("a", "b")
        await scene.window()
        await scene.leader.partitions[scene.number].archive_all_written()
        await asyncio.sleep(0.5)
        old, first = images_of(world, scene.number), scene.timeline.spread.stripes[0].number
        await scene.send(*"cdef")
        if resized:  # That archives those four, in files that the home then forgets.
            await scene.spread(3)
        if deleted:
            await asyncio.sleep(6)
        assert any(each.wal.log(first).last for each in world.processes.values()) != deleted
        await scene.trust_disks(scene.number, old)
        assert scene.timeline.spread.stripes[0].number != first
        await scene.send("a", "c", "g")
        await scene.end_with(4 if deleted else 7)

    simulate(SEED, story)


def test_a_leader_that_was_suspended_while_a_closing_waited_is_not_taken_for_stuck():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        log = scene.timeline.spread.stripes[0].number
        async with scene.leader.partitions[scene.number].stepping:
            await scene.until(scene.closes_at + 1000)
            leader = world.processes[world.routes[log].leader]
            assert leader.partitions[log].timeline.closings
            world.monotonic_jumps_s[leader.name] = 300
            assert leader.partitions[log]._fitness(leader.now()) is Fitness.FIT

    simulate(SEED, story)
