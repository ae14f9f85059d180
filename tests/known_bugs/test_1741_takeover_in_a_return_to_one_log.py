"""A leader that takes over in the pause of a return to one log drops its fold when that ends, as its standbys do."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.simulator import stripes
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


def keeps_its_fold(with_takeover):
    async def story(world):
        await (scene := SpreadScene(world)).spread(2)
        await scene.send(*map(str, range(30)))
        await asyncio.sleep(5)
        replicas = {name: world.processes[name].partitions[scene.number] for name in world.routes[scene.number].nodes}
        folds, first = {name: each.fold for name, each in replicas.items()}, scene.leader
        assert all(folds.values())
        stripes.wish(world, scene.number, 0)
        while not scene.timeline.spread.is_draining:
            await asyncio.sleep(0.001)
        if with_takeover:
            first.crash()
        await scene.settle()
        assert (scene.leader is not first) == with_takeover and not scene.timeline.spread.stripes
        kept.append(replicas[scene.leader.name].fold is folds[scene.leader.name])
        await scene.send(*map(str, range(31)))
        assert (await scene.window())[2] == 31

    kept = []
    simulate(SEED, story)
    return kept[0]


@known_bug("only the leader that began the pause has loaded its stripes' ids")
def test_a_leader_keeps_its_fold_through_a_return_to_one_log_that_another_began():
    assert keeps_its_fold(with_takeover=False)
    require(keeps_its_fold(with_takeover=True), "every replica had to build its fold again")
