"""Where cold archives go while a history node is silent, or takes no files."""

from kestrel.files.placement import homes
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


def test_a_new_leader_takes_no_homes_that_leave_out_a_node_which_may_return():
    offered = tuple("efg")
    assert homes((), (), offered, down={"d"}, leaving=()) == ()
    assert homes((), (), offered, down=(), leaving={"d"}) == offered
