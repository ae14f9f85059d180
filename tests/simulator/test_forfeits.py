"""Senders hear of the events that `accept-loss` leaves without counts (bug 2014), and can then stop resending."""

import asyncio

import pytest

from kestrel.partition import receipts
from kestrel.partition.claims import Claim, losses
from kestrel.partition.submit import Archived
from kestrel.slowpath.lost_files import accept_loss
from tests.simulator.lost_files import lose
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@pytest.mark.parametrize("stripes", [0, 1], ids=["one log", "spread"])
@pytest.mark.parametrize("taken", ["no counts", "waiting events", "the block too"])
def test_marks_are_lost_once_their_events_are_given_up(stripes, taken):
    async def story(world):
        async def acknowledge(name):
            await scene.sender.send([scene.event(name, world.true_ms())])
            return world.oracle.claims[-1][0]

        async def are_lost(*claims):
            await partition.confirm()
            found = losses(partition.timeline, claims)
            assert not any(each and each.is_certain for each in found)
            return [each is not None for each in found]

        scene = SpreadScene(world)
        await scene.spread(stripes)
        await scene.send("a", "b")
        archived = world.oracle.claims[-1][0]
        await scene.until(scene.closes_at + world.settings.dedup_window_ms + 70_000)
        partition = leading(world, scene.number)
        files = {ref.kind: ref for ref in partition.timeline.files.values()}
        given_up = [files["archive"], *[files["block"]] * (taken == "the block too")]
        for file in given_up:
            lose(world, file)
        if taken == "waiting events":
            waiting = asyncio.create_task(scene.send("late"))
            await soon(lambda: any(each.held for each in partition.timeline.absent.values()), 90)
            waiting.cancel()
        for file in given_up:
            later = await acknowledge(f"before {file.kind}")
            await accept_loss(partition.node.files.fetch, partition, file.name)
        await asyncio.sleep(1)
        afterwards = await acknowledge("afterwards")

        # The later mark vouches for the lost events, since a sender keeps only the highest one of each run.
        expected = [taken == "the block too", taken != "no counts", False]
        assert await are_lost(archived, later, afterwards) == expected
        assert (afterwards.run != later.run) == (taken != "no counts")
        found = [receipts.is_lost(partition.timeline, receipt(each)) for each in (archived, later)]
        assert found == [expected[0], False]

    def receipt(claim: Claim) -> Archived:
        return Archived(claim.log, claim.position, 0, claim.run, claim.time)

    simulate(SEED, story)
