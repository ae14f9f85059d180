"""A process that crashes beside a dead machine may vouch for itself, but only on a disk that has lost nothing."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.log.candidate import LEAST_SKIP, Obstacle
from kestrel.log.replica import Replica
from kestrel.times import format_time
from tests.simulator import second_crash
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.disk import Image
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_witness import obstacles, settled


def set_reboots(world, reboots):
    for disk in world.disks.values():
        disk.reboots = lambda: reboots


def reasons(world, number):
    running = [process for process in world.processes.values() if process.alive and number in process.partitions]
    return " ".join(process.partitions[number].replica.waiting() or "" for process in running)


@pytest.fixture(params=["both notes", "no note of commits"])
def notes(request, monkeypatch):
    if request.param == "no note of commits":
        monkeypatch.setattr(Replica, "_note_commit", lambda self: None)


@pytest.mark.parametrize("role", ["leader", "follower"])
@pytest.mark.parametrize("how", ["own disk", "reboot", "outdated disk", "one entry short", "empty disk"])
def test_beside_a_dead_machine_only_a_whole_disk_goes_on(role, how, notes):
    async def story(world):
        scene = await settled(world)
        number, leader, old = scene.number, scene.leader.name, images_of(world, scene.number)
        behind, follower = (name for name in world.routes[number].nodes if name != leader)
        restarted, dead = (leader, follower) if role == "leader" else (follower, leader)
        world.meta_full, world.cuts = True, {(leader, behind)}
        await scene.send("b")
        committed = scene.leader.partitions[number].replica.commit
        for name in restarted, dead:
            world.processes[name].crash()
        world.meta_full, world.cuts, route, disk = False, set(), world.routes[number], world.disks[restarted]
        short = disk.image(number).copy()
        short.entries = [entry for entry in short.entries if entry.last < committed]
        harmed = {"outdated disk": old[restarted], "one entry short": short, "empty disk": Image()}
        disk.images[number] = harmed.get(how, disk.image(number))
        set_reboots(world, how == "reboot")
        for _ in range(3):  # The proof must outlast runs that never got to use it.
            world.start(restarted)
            await asyncio.sleep(0.1)
            world.processes[restarted].crash()
        world.start(restarted)
        await asyncio.sleep(8)
        if how == "own disk":
            loss = world.routes[number].loss
            assert not loss.ordered and loss.end >= committed and loss.resume >= loss.end + LEAST_SKIP
        else:
            assert world.routes[number] == route and obstacles(world, number) == {Obstacle.COPIES}
            end = max(world.processes[name].partitions[number].log.last_time for name in (behind, restarted))
            assert f"saved after {format_time(end)} may be missing, but" in reasons(world, number)
            world.start(dead)
        assert (await scene.window())[2] == 2

    simulate(SEED, story)


def test_machines_that_stay_up_expose_disks_that_all_went_back_unwitnessed():
    async def story(world):
        scene = await settled(world)
        number, old, route = scene.number, images_of(world, scene.number), world.routes[scene.number]
        world.meta_full = True
        await scene.send("b")
        kill_all(world)
        world.meta_full, true = False, images_of(world, number)
        for reboots in False, True:
            set_reboots(world, reboots)
            restart_on(world, number, images_of(world, number) if reboots else old)
            await asyncio.sleep(8)
            assert world.routes[number] == route and obstacles(world, number) == {Obstacle.COPIES}
            assert reboots or "the disks are outdated" in reasons(world, number)
        restart_on(world, number, true)
        assert (await scene.window())[2] == 2

    simulate(SEED, story)


def test_status_says_how_far_the_missing_records_reach():
    async def story(world):
        scene = await settled(world)
        old = images_of(world, scene.number)
        await scene.send("b")
        await asyncio.sleep(1)
        restart_on(world, scene.number, old)
        await asyncio.sleep(8)
        until = format_time(world.witnesses[scene.number].time)
        assert f"has witnessed records until {until}" in reasons(world, scene.number)

    simulate(SEED, story)


def test_random_faults_with_second_crashes_break_no_promise(notes):
    worlds = [simulate(seed, second_crash.story) for seed in range(3)]
    assert sum(world.oracle.seen[second_crash.WENT_ON] for world in worlds)


def not_comparing_the_disk_with_the_note():
    acknowledged = Replica._acknowledged_earlier
    return patch.object(Replica, "_acknowledged_earlier", lambda self: acknowledged(self) and 0)


def noting_progress_only_now_and_then():
    note = Replica._note_progress
    return patch.object(Replica, "_note_progress", lambda self: self.log.synced % 16 == 0 and note(self))


def a_leader_noting_nothing():
    note = Replica._note_progress
    return patch.object(Replica, "_note_progress", lambda self: self.leader or note(self))


def taking_a_lost_note_for_no_progress():
    fence = Replica.fence

    def trusting(self):
        reply = fence(self)
        return replace(reply, acknowledged=reply.acknowledged or 0)

    return patch.object(Replica, "fence", trusting)


def notes_that_go_back_with_the_disk():
    """This is also what a snapshot of a running machine's memory does, which is why the manual forbids those."""

    def take_snapshot(self, disk):
        state = {"images": disk.backup(), "notes": dict(disk.notes)}
        return lambda: vars(disk).update(state)

    return patch.object(second_crash.SecondCrashes, "take_snapshot", take_snapshot)


PLANTED = [
    not_comparing_the_disk_with_the_note,
    noting_progress_only_now_and_then,
    a_leader_noting_nothing,
    taking_a_lost_note_for_no_progress,
    notes_that_go_back_with_the_disk,
]


@pytest.mark.parametrize("bug", PLANTED, ids=lambda bug: bug.__name__)
def test_a_planted_bug_in_the_proof_loses_a_saved_event(bug):
    """The note of commits is left out. It is a second defence, and would hide a flaw in the first."""
    with bug(), patch.object(Replica, "_note_commit", lambda self: None), pytest.raises(Broken, match="P1"):
        for seed in range(100):
            simulate(seed, second_crash.story)
