"""Scripts for what random faults don't reach: lost disks, long outages, missing rules and obstructed work."""

import asyncio
from itertools import count, pairwise
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from kestrel.counting.decode import partition_of
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import last_round, orders
from kestrel.epochs import staging as replay
from kestrel.errors import Damaged, KestrelError, Unavailable
from kestrel.log.messages import Ack, Fitness
from kestrel.log.route import Plan
from kestrel.node import warming
from kestrel.partition.submit import Outcome
from kestrel.slowpath.replay import count_range
from kestrel.timeline.records import Book
from tests.simulator.clients import ADVERTISERS, Reader, Sender
from tests.simulator.process import Background
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


async def soon(condition, seconds=30):
    async with asyncio.timeout(seconds):
        while not condition():
            await asyncio.sleep(0.05)


def leading(world, number):
    partitions = (process.partitions.get(number) for process in world.processes.values() if process.alive)
    return next((partition for partition in partitions if partition and partition.leading), None)


def order(world, epoch, **fields):
    world.oracle.rules[epoch.number] = epoch.rules
    new = orders.Order(epoch, world.start_ms // 60_000 - 4, **fields)
    world.documents[orders.key_of(epoch.number)] = msgspec.json.encode(new)
    world.announce()


def jobs_go_through(obstacle):
    """`obstacle(process, lane, function)` is awaited before each job."""
    run = Background.run

    async def obstructed(self, lane, function, *arguments):
        await obstacle(self.process, lane, function)
        return await run(self, lane, function, *arguments)

    return patch.object(Background, "run", obstructed)


@pytest.mark.parametrize("seed", range(12))
def test_after_trusting_the_disks_the_replicas_agree_and_no_position_is_used_twice(seed):
    async def story(world):
        random = world.random
        world.collect = lambda names: None
        await Sender(world).run(random.uniform(3, 20))
        old = {name: disk.backup() for name, disk in world.disks.items()}
        await Sender(world).run(world.loop.time() + 6)
        survivor, emptied, returning = random.sample(world.routes[0].nodes, 3)
        used, log = leading(world, 0).timeline.position, world.processes[survivor].partitions[0].log
        log.rot(random.randint(0, min(3, len(log.memory.entries))))
        for name in survivor, emptied, returning:
            world.processes[name].crash()
        del world.disks[emptied].images[0]
        if seed % 2:
            world.disks[survivor].images[0] = old[survivor][0]
        term = world.routes[0].term
        world.plans[0] = Plan(0, (survivor, emptied, returning), trust_disks_in_term=term)
        swap = world.swap_route

        def swap_and_die(before, after):
            if after.term == term + 1 and after.partition == 0 and seed % 3 == 0:
                world.swap_route = swap
                world.processes[after.leader].crash()
                world.later(1, world.start, after.leader)
            return swap(before, after)

        world.swap_route = swap_and_die
        world.start(survivor)
        world.start(emptied)
        await soon(lambda: leading(world, 0))
        [(end, resume)] = leading(world, 0).timeline.lost
        assert end <= used < resume

        world.start(returning)
        world.plans[0] = Plan(0, (returning, survivor, emptied))
        world.announce()
        async with asyncio.timeout(60):
            await Sender(world).run(world.loop.time() + 15)
        await soon(lambda: (leader := leading(world, 0)) and leader.node.name == returning)
        await soon(lambda: not leading(world, 0).timeline.closings)
        for advertiser in ADVERTISERS:
            await soon(lambda: all(leading(world, number) for number in world.routes))
            leader = world.routes[partition_of(advertiser, world.settings.partitions)].leader
            assert await Reader(world).read(advertiser, True, leader)

    simulate(seed, story)


def test_empty_disks_are_not_trusted_while_the_last_copy_is_silent():
    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        route = world.routes[scene.number]
        for name in route.nodes:
            world.processes[name].crash()
        world.plans[scene.number] = Plan(scene.number, route.nodes, trust_disks_in_term=route.term)
        for name in set(route.nodes) - {route.leader}:
            world.disks[name].images.clear()
            world.start(name)
        await asyncio.sleep(10)
        world.start(route.leader)
        assert (await scene.window())[2] == 1

    simulate(SEED, story)


def test_a_swap_that_is_answered_after_a_rejoin_leaves_the_log_alone():
    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        partition, route = leading(world, scene.number), world.routes[scene.number]
        won = replace(route, term=route.term + 1, start=partition.log.last + 1, change=route.change + 1)
        partition.log.rot(1)
        partition.node.replication.rejoin(partition, Damaged("a checksum failed"))
        before = partition.log.term, partition.log.last
        partition.replica.route_read(won, partition.node.now())
        assert (partition.log.term, partition.log.last) == before

    simulate(SEED, story)


def test_a_new_leader_asks_again_for_a_voter_as_soon_as_its_own_swap_is_answered():
    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        await asyncio.sleep(2)
        partition = leading(world, scene.number)
        replica, asking = partition.replica, partition.node.replication._asking
        follower = world.processes[replica.route.nodes[-1]]
        asking.add(scene.number)
        follower.crash()
        world.start(follower.name)
        await soon(lambda: replica.leader._proposed)
        asking.clear()
        replica.route_read(replica.route, partition.node.now())
        await soon(lambda: world.recovered(follower.name), 0.5)

    simulate(SEED, story)


def test_hours_of_downtime_are_no_reason_to_refuse_events():
    async def stuck(process, lane, function):
        await asyncio.sleep(5 * (lane == "step"))

    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        with jobs_go_through(stuck):
            await scene.until(scene.closes_at + 1000)
            assert leading(world, scene.number).timeline.closings
            for process in world.processes.values():
                process.crash()
            await asyncio.sleep(6 * 3600)
            for name in world.names:
                world.start(name)
            await soon(lambda: leading(world, scene.number))
            assert leading(world, scene.number).pressure().level < 0.5
        await soon(lambda: not leading(world, scene.number).timeline.closings)
        assert await scene.window() == ("exact", "close", 1)

    simulate(SEED, story)


def test_a_closing_backlog_refuses_late_events_before_live_ones_and_catches_up():
    async def broken(process, lane, function):
        if lane == "step":
            raise Unavailable("the step process ended")

    async def story(world):
        scene = Scene(world)
        await scene.send("a")

        async def refused(age_ms):
            result = await scene.sender.offer(scene.event(f"at{world.true_ms()}", world.true_ms() - age_ms))
            return result.status == "refused" or result.outcomes == bytes([Outcome.REFUSED])

        with jobs_go_through(broken), patch("kestrel.limits.CLOSING_LAG_MS", 120_000):
            for waited_s, expected in (30, (False, False)), (90, (True, False)), (130, (True, True)):
                await scene.until(scene.closes_at + 1000 * waited_s)
                assert (await refused(3_600_000), await refused(0)) == expected
        await soon(lambda: not leading(world, scene.number).timeline.closings, 10)
        assert (await refused(3_600_000), await refused(0)) == (False, False)
        assert await scene.window() == ("exact", "close", 1)

    simulate(SEED, story)


def test_a_leader_whose_step_process_hangs_gives_way_before_events_are_refused():
    async def story(world):
        scene = Scene(world)
        preferred = world.plans[scene.number].nodes[0]

        async def hanging(process, lane, function):
            await asyncio.sleep(86_400 * (lane == "step" and process.name == preferred))

        with jobs_go_through(hanging):
            await scene.send("a")
            await scene.until(scene.closes_at + 240_000)
            assert await scene.window() == ("exact", "close", 1)
            assert world.routes[scene.number].leader != preferred

    simulate(SEED, story)


@pytest.mark.parametrize("activated", [False, True])
def test_an_epoch_that_no_replica_can_count_does_not_stop_live_counting(activated):
    async def story(world):
        scene, epoch = Scene(world), Epoch(2, Rules(), definition=99)
        await scene.send("a")
        order(world, epoch, activated=activated)
        await asyncio.sleep(8)
        async with asyncio.timeout(10):
            await scene.send("b")
        await soon(lambda: "lacks a counting definition" in leading(world, scene.number).trouble.get("replay", ""))
        if not activated:
            order(world, epoch, cancelled=True)
            await soon(lambda: leading(world, scene.number).timeline.replay is None)

    simulate(SEED, story)


def unreplayed(timeline):
    """How many records the replay's next round may have to count."""
    replay = timeline.replay
    files = timeline.select("archive", replay.start, replay.governs)
    return sum(min(file.rows, file.last - replay.counted) for file in files if file.last > replay.counted)


@pytest.mark.parametrize("paused", [False, True])
def test_closing_never_waits_for_a_replay_that_is_far_behind(paused):
    held, behind = [], []

    async def plan_last_round(timeline, *arguments):
        behind.append(unreplayed(timeline))
        return await last_round.plan_last_round(timeline, *arguments)

    async def send_late(scene):
        for batch in count():
            await scene.sender.send([scene.event(f"{batch}-{n}", scene.world.start_ms - 120_000) for n in range(10)])
            await asyncio.sleep(1)

    async def starved(process, lane, function):
        if function is count_range and lane == "step":
            held.append(max(unreplayed(p.timeline) for p in process.partitions.values()))
        elif function is count_range:
            await asyncio.sleep(3)  # No round would end if a task outlasted the 5 s of a simulated call.

    async def story(world):
        scene, epoch = Scene(world), Epoch(2, Rules(("p1",)))
        await scene.send("a")
        order(world, epoch)
        timeline = leading(world, scene.number).timeline
        await soon(lambda: timeline.replay and timeline.replay.rounds)
        with jobs_go_through(starved):
            sending = asyncio.create_task(send_late(scene))
            await soon(lambda: timeline.archived - timeline.replay.counted > 5 and timeline.replay.gaps(), 100)
            order(world, epoch, activated=True)
            await soon(lambda: leading(world, scene.number).replaying.locked(), 100)
            order(world, epoch, activated=True, paused=paused)
            await asyncio.sleep(45)
            order(world, epoch, activated=True)
            await soon(lambda: behind, 300)
            assert behind[0] > 5
            exact_until = timeline.exact_until
            await soon(lambda: timeline.exact_until > exact_until, 70)
            sending.cancel()
            await soon(lambda: timeline.replay is None, 60)
        assert max(held, default=0) <= 5

    with patch.object(last_round, "HELD_RECORDS", 5), patch.object(replay, "plan_last_round", plan_last_round):
        simulate(SEED, story)


def test_a_replay_names_what_it_waits_for_and_forgets_it_once_a_task_succeeds():
    failure = None

    def minute_by_minute(files, gaps, *_):
        return [part for start, end in gaps for part in pairwise([*range(start, start + 30), end])]

    async def failing(process, lane, function):
        if function is count_range and failure:
            raise failure
        await asyncio.sleep(2 * (function is count_range))

    async def story(world):
        nonlocal failure
        scene = Scene(world)
        await scene.send("a")
        partition = leading(world, scene.number)
        with jobs_go_through(failing), patch.object(replay, "each_task", minute_by_minute):
            order(world, Epoch(2, Rules(("p1",))))
            for failure in Unavailable("a file is lost"), KestrelError("a job failed"):
                await soon(lambda cause=failure: partition.trouble.get("replay") == str(cause))
            failure = None
            await soon(lambda: partition.timeline.replay.done)
            await asyncio.sleep(0.1)
            assert "replay" not in partition.trouble

    simulate(SEED, story)


def cold(names):
    """These nodes can't get the files to build a fast path."""
    with_files = warming.with_files

    async def lacking(files, job):
        if files.process.name in names:
            raise Unavailable("no holder answers")
        return await with_files(files, job)

    return patch.object(warming, "with_files", lacking)


def test_a_standby_that_cannot_warm_up_still_trims_its_log():
    async def story(world):
        scene = Scene(world)
        standby = world.plans[scene.number].nodes[1]
        with cold({standby}):
            await scene.send("a")
            await scene.until(scene.closes_at + 10_000)
            partition = world.processes[standby].partitions[scene.number]
            assert partition.trouble["warming"] and partition.log.base == partition.timeline.archived > 0

    simulate(SEED, story)


def test_a_failure_to_warm_up_is_forgotten_once_the_replica_need_not():
    async def story(world):
        scene = Scene(world)
        standby = world.plans[scene.number].nodes[1]
        with cold({standby}):
            await scene.send("a")
            partition = world.processes[standby].partitions[scene.number]
            await soon(partition.trouble.describe, 120)
            partition._fitness = lambda _: Fitness.FULL
            await soon(lambda: not partition.trouble.describe())

    simulate(SEED, story)


def test_a_leader_that_cannot_warm_up_gives_way_to_a_warm_replica():
    async def story(world):
        scene = Scene(world)
        first, standby, third = world.plans[scene.number].nodes
        await soon(lambda: world.routes[scene.number].leader == first)
        await scene.send("a")
        await asyncio.sleep(1)
        with cold({third}):
            world.plans[scene.number] = Plan(scene.number, (first, third, standby))
            world.announce()
            await asyncio.sleep(4)
            replica = world.processes[standby].partitions[scene.number].replica
            replica._patience = lambda: 5.0
            world.processes[first].crash()
            await soon(lambda: world.routes[scene.number].leader == third)
            async with asyncio.timeout(10):
                await scene.send("b")

    simulate(SEED, story)


def test_large_books_are_not_rewritten_with_every_step():
    async def story(world):
        scene = Scene(world)
        await scene.until(scene.closes_at + 1000)
        partition, bases = leading(world, scene.number), set()
        await partition.propose(Book("acme", 0, "rates", bytes(4 << 20)))
        for index in range(12):
            await scene.send(f"late{index}")
            bases.add(partition.log.base)
        assert len(bases) <= 3
        await soon(lambda: partition.log.base == partition.timeline.archived)

    simulate(SEED, story)


@pytest.mark.parametrize("by_takeover", [False, True])
def test_a_repaired_replica_is_not_voting_while_its_disk_says_damaged(by_takeover):
    """If it restarted then, and another disk were harmed, the partition would wait for ever with all its data."""

    async def story(world):
        scene = Scene(world)
        await scene.send("a", "b")
        await soon(lambda: all(map(world.recovered, world.names)))
        leader, number = scene.leader, scene.number
        victim = world.processes[next(name for name in world.routes[number].nodes if name != leader.name)]
        victim.partitions[number].log.rot(0)
        victim.context.run(victim.replication.rejoin, victim.partitions[number], Damaged("a checksum failed"))
        if by_takeover:
            leader.crash()
            world.start(leader.name)
            # It answers the fence, but takes no voter, so the takeover needs the victim.
            replication = world.processes[leader.name].replication
            send = replication._send
            replication._send = lambda peer, messages: send(peer, [m for m in messages if not isinstance(m, Ack)])
        swap, incarnation, marks = world.swap_route, victim.partitions[number].replica.incarnation, []

        def noting(old, new):
            if any(voter.incarnation == incarnation for voter in new.voters):
                marks.append(world.disks[victim.name].image(number).damaged)
            return swap(old, new)

        world.swap_route = noting
        world.disks[victim.name].slow = True
        await soon(lambda: marks)
        assert not any(marks)

    simulate(SEED, story)


def test_clocks_that_all_jump_ahead_do_not_take_the_history_with_them():
    async def story(world):
        scene = Scene(world)
        await scene.send("a", "b")
        await scene.watch_until_exact()
        floor = leading(world, scene.number).timeline.floor
        world.start_ms += 2 * world.settings.retention_ms
        world.trusted_ms = world.true_ms()  # An operator's mistake: without it, log time does not follow.
        await asyncio.sleep(600)
        timeline = leading(world, scene.number).timeline
        assert floor < timeline.floor <= floor + 200
        assert sum(file.rows for file in timeline.select("archive")) == 2

    simulate(SEED, story)
