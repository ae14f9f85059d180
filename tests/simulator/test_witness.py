"""Disks that go back together, clean stops, and a metadata store that takes no writes."""

import asyncio
import json
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.billing.leader import Issue, ListInvoices
from kestrel.cluster.rebuild import rebuild, versions_of
from kestrel.cluster.records import ROUTES
from kestrel.errors import Conflict, Unavailable
from kestrel.log.candidate import LEAST_SKIP, Obstacle
from kestrel.log.route import Route, Voter
from kestrel.meta import codec
from kestrel.meta.store import Item
from kestrel.partition.submit import Archived
from tests.simulator.billing import set_rates
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.disk import Image
from tests.simulator.process import call
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED, Scene


async def settled(world):
    scene = Scene(world)
    await scene.send("a")
    await soon(lambda: all(map(world.recovered, world.names)))
    await asyncio.sleep(3)
    return scene


def obstacles(world, number):
    partitions = [process.partitions.get(number) for process in world.processes.values() if process.alive]
    return {partition.replica.obstacle for partition in partitions if partition} - {None}


@pytest.mark.parametrize("emptied", [0, 1, 2])
def test_outdated_and_empty_disks_wait_for_a_true_one_through_any_number_of_restarts(emptied):
    async def story(world):
        scene = await settled(world)
        number, old = scene.number, images_of(world, scene.number)
        await scene.send("b")
        await asyncio.sleep(1)
        true, route = images_of(world, number), world.routes[number]
        restart_on(world, number, old | {name: Image() for name in route.nodes[:emptied]})
        for _ in range(2):
            await asyncio.sleep(8)
            assert world.routes[number] == route and obstacles(world, number) == {Obstacle.COPIES}
            restart_on(world, number, images_of(world, number))
        restart_on(world, number, true)
        assert (await scene.window())[2] == 2

    simulate(SEED, story)


def test_positions_that_were_lost_unseen_are_never_used_again():
    async def story(world):
        scene = await settled(world)
        number, old, kept = scene.number, images_of(world, scene.number), world.oracle.claims[-1][0]
        world.meta_full = True
        await scene.send("b")
        lost = world.oracle.claims[-1][0]
        restart_on(world, number, old)
        world.meta_full = False
        sealed = world.oracle.sealed
        world.oracle.sealed = lambda route, lossy: sealed(route, lossy=True)
        await scene.send(*"cdefghijkl")
        await call(world, "client", scene.leader.name, Archived(number, kept.position, run=kept.run), 5)
        with pytest.raises(Conflict):
            await call(world, "client", scene.leader.name, Archived(number, lost.position, run=lost.run), 5)

    simulate(SEED, story)


def test_power_cuts_use_few_positions_and_clean_stops_none():
    async def story(world):
        scene, cursors = await settled(world), []
        for cuts in range(1, 6):
            for clean in False, True:
                cursors.append(leading(world, scene.number).timeline.position)
                for process in world.processes.values():
                    process.stop() if clean else process.crash()
                restart_on(world, scene.number, {})
                await soon(lambda: leading(world, scene.number) and all(map(world.recovered, world.names)))
                await asyncio.sleep(1)
                assert leading(world, scene.number).timeline.position // LEAST_SKIP == cuts
        assert not any(map(leading(world, scene.number).timeline.has_lost, cursors))
        assert 2**53 // LEAST_SKIP > 1_000_000

    simulate(SEED, story)


def test_an_invoice_is_answered_only_once_it_is_witnessed():
    async def story(world):
        scene = await settled(world)
        await scene.watch_until_exact()
        issue = Issue(scene.number, "acme", (scene.minute, scene.minute + 1))
        await call(world, "client", scene.leader.name, set_rates(scene.number, "acme", cpm="1", cpc="1"), 5)
        world.meta_full = True
        for _ in range(2):
            with pytest.raises(Unavailable, match="witness"):
                await call(world, "client", scene.leader.name, issue, 5)
        with pytest.raises(Unavailable, match="witness"):
            await call(world, "client", scene.leader.name, ListInvoices(scene.number, "acme"), 5)
        await scene.send("b")
        with patch("kestrel.partition.witness.Witnessing.catch_up"):
            world.meta_full = False
            invoice = json.loads((await call(world, "client", scene.leader.name, issue, 5)).first)
        books = leading(world, scene.number).timeline.books["acme"]
        assert invoice["basis"][0]["position"] < books.version <= world.witnesses[scene.number].position

    simulate(SEED, story)


def test_a_pause_is_only_a_pause_while_the_store_takes_no_writes():
    async def story(world):
        scene = await settled(world)
        world.meta_full = scene.leader.paused = True
        await asyncio.sleep(1.5)
        assert obstacles(world, scene.number) == {Obstacle.STORE}
        world.loop.resume(scene.leader)
        async with asyncio.timeout(5):
            await scene.send("b")

    simulate(SEED, story)


@pytest.mark.parametrize("dead", range(3))
def test_with_one_node_dead_the_other_two_can_be_restarted_cleanly(dead):
    async def story(world):
        scene = await settled(world)
        nodes = list(world.routes[scene.number].nodes)
        world.processes[nodes.pop(dead)].crash()
        await scene.send("b")
        for name in *nodes, *nodes:
            world.processes[name].stop()
            await asyncio.sleep(1)
            world.start(name)
            await asyncio.sleep(0.1)

        def by_a_living_node(world, number):
            """The dead node's last route may name itself, and a client can draw that for longer than the limit."""
            return world.processes[world.random.choice(nodes)].view.routes[number].leader

        with patch("tests.simulator.clients.believed_leader", by_a_living_node):
            async with asyncio.timeout(10):
                await scene.send("c")
        assert (await scene.window())[2] == 3

    simulate(SEED, story)


def test_the_proof_of_a_clean_stop_is_void_once_a_later_run_has_been_voting():
    async def story(world):
        scene = await settled(world)
        number, leader = scene.number, scene.leader.name
        behind, copied = (name for name in world.routes[number].nodes if name != leader)
        world.processes[copied].stop()
        old = images_of(world, number)[copied]
        world.start(copied)
        await soon(lambda: world.recovered(copied))
        world.processes[behind].paused = world.meta_full = True
        world.cuts.add((leader, behind))
        await scene.send("b")
        for name in leader, copied:
            world.processes[name].crash()
        world.disks[copied].images[number], world.meta_full, route = old, False, world.routes[number]
        world.start(copied)
        world.loop.resume(world.processes[behind])
        await asyncio.sleep(8)
        assert world.routes[number] == route

    simulate(SEED, story)


@pytest.mark.parametrize("hit", ["on-all-three", "on-two"])
def test_two_damaged_logs_wait_only_if_a_record_is_on_no_disk(hit):
    async def story(world):
        scene = await settled(world)
        number, leader = scene.number, scene.leader.name
        third, second = (name for name in world.routes[number].nodes if name != leader)
        world.meta_full = True
        await scene.send("on-all-three")
        await asyncio.sleep(0.1)
        world.cuts.add((leader, third))
        await scene.send("on-two")
        kill_all(world)
        world.meta_full, world.cuts, images = False, set(), images_of(world, number)
        for name in leader, second:
            holds_it = [hit.encode() in bytes(entry.payload) for entry in images[name].entries]
            images[name].damage(holds_it.index(True), end_known=True)
        restart_on(world, number, images)
        await asyncio.sleep(8)
        if hit == "on-two":
            assert obstacles(world, number) == {Obstacle.COPIES}
        else:
            assert leading(world, number) and (await scene.window())[2] == 3

    simulate(SEED, story)


def test_an_order_that_was_not_needed_does_not_act_on_a_later_failure():
    async def story(world):
        scene = await settled(world)
        number = scene.number
        world.plans[number] = replace(world.plans[number], trust_disks_in_term=world.routes[number].term)
        world.announce()
        await asyncio.sleep(8)
        route = world.routes[number]
        assert route.term > world.plans[number].trust_disks_in_term and route.loss is None

    simulate(SEED, story)


def test_a_rebuilt_route_that_missed_a_promotion_waits_for_all_three_disks():
    async def story(world):
        scene = await settled(world)
        number, route = scene.number, world.routes[scene.number]
        leader = route.leader
        stopped, late = (name for name in route.nodes if name != leader)
        world.processes[stopped].stop()
        world.meta_full = True
        await scene.send("b")
        kill_all(world)
        world.meta_full = False
        missed = replace(route, voters=tuple(Voter(late) if voter.node == late else voter for voter in route.voters))
        key, terms = f"{ROUTES}{number}", {name: {number: route.term} for name in route.nodes}
        values, _ = rebuild(versions_of([Item(key, codec.encode(missed), 1)], 0), terms)
        world.routes[number] = codec.decode(values[key], Route, key)
        world.start(stopped)
        world.start(late)
        await asyncio.sleep(8)
        assert obstacles(world, number) == {Obstacle.COPIES}
        world.start(leader)
        assert (await scene.window())[2] == 2

    simulate(SEED, story)


@pytest.mark.parametrize("later_terms", [0, 1, 2])
def test_outdated_disks_are_named_as_such_whichever_term_they_are_from(later_terms):
    async def story(world):
        scene = await settled(world)
        number, old = scene.number, images_of(world, scene.number)
        await scene.send("b")
        for _ in range(later_terms):
            term, (first, *others) = world.routes[number].term, world.plans[number].nodes
            world.plans[number] = replace(world.plans[number], nodes=(*others, first))
            world.announce()
            await soon(lambda term=term: world.routes[number].term > term and all(map(world.recovered, world.names)))
        await asyncio.sleep(1)
        restart_on(world, number, old)
        await asyncio.sleep(4)
        for _ in range(100):
            await asyncio.sleep(0.1)
            said = [world.processes[name].partitions[number].replica.waiting() for name in world.routes[number].nodes]
            assert any("the disks are outdated" in each for each in filter(None, said)), said

    simulate(SEED, story)


@pytest.mark.parametrize("other_copy", ["emptied", "torn too"])
def test_a_commit_that_was_cut_off_as_a_torn_write_is_not_given_up(other_copy):
    async def story(world):
        scene = await settled(world)
        number, leader = scene.number, scene.leader.name
        behind, second = (name for name in world.routes[number].nodes if name != leader)
        world.meta_full, world.cuts = True, {(leader, behind)}
        await scene.send("b")
        kill_all(world)
        world.meta_full, world.cuts = False, set()
        true, images, route = images_of(world, number), images_of(world, number), world.routes[number]
        images[leader].entries = [entry for entry in true[leader].entries if entry.last <= true[behind].last]
        for image in images.values():
            image.torn = True
        if other_copy == "emptied":
            restart_on(world, number, images | {second: Image()})
            await asyncio.sleep(8)
            assert world.routes[number] == route
        restart_on(world, number, images)
        assert (await scene.window())[2] == 2
        await soon(lambda: not any(world.disks[name].image(number).torn for name in route.nodes))

    simulate(SEED, story)


def test_records_beyond_a_hole_are_joined_up_although_an_outdated_disk_looks_sound():
    async def story(world):
        scene = await settled(world)
        number, leader, old = scene.number, scene.leader.name, images_of(world, scene.number)
        behind, outdated = (name for name in world.routes[number].nodes if name != leader)
        world.meta_full, world.cuts = True, {(leader, behind)}
        await scene.send("b")
        kill_all(world)
        world.meta_full, world.cuts, images = False, set(), images_of(world, number)
        images[leader].damage(1, end_known=True)
        world.plans[number] = replace(world.plans[number], nodes=(outdated, behind, leader))
        restart_on(world, number, images | {outdated: old[outdated]})
        assert (await scene.window())[2] == 2

    simulate(SEED, story)
