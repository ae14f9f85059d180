"""Where cold archives go while a history node is silent, or takes no files."""

from kestrel.files.targets import Targets
from tests.storage.test_files import TODAY, rig, until  # noqa: F401


async def test_a_repair_passes_over_a_home_that_takes_no_files(rig):  # noqa: F811
    rig.history_nodes = "defg"
    ref = await rig.publish(rig.write("archive", TODAY - 5))
    await until(lambda: rig.holders(ref) == "def")
    await rig.stop("g")
    await rig.stop("d")
    rig.states["d"] = "gone"
    await until(lambda: rig.holders(ref) == "aef")
    await rig.start("g")
    await until(lambda: rig.holders(ref) == "efg")


async def test_while_a_holder_is_down_first_homes_take_only_files_that_have_to_move(rig):  # noqa: F811
    ref = await rig.publish(rig.write("archive", TODAY - 5))
    replicator = rig.nodes["a"].files.replicators[0]
    await until(lambda: replicator._catalog.holders)
    rig.history_nodes, rig.paused, rig.states["b"] = "def", True, "down"
    of_new_leader = Targets(replicator._node, replicator._partition, replicator._catalog)

    async def targets():
        await of_new_leader.ask_health()
        await of_new_leader.ask_homes(staying=True)
        return "".join(sorted(of_new_leader.of(ref)))

    assert await targets() == "abc"
    rig.states["c"] = "gone"
    assert await targets() == "def"
