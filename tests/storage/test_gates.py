"""The census of `cluster wait` counts the files of a record that is written, and not yet applied."""

from msgspec.structs import replace

from kestrel.timeline.records import Rewrite
from tests.storage.test_files import rig

__all__ = ["rig"]


async def test_a_census_waits_for_the_records_that_are_on_their_way(rig):
    old = await rig.publish(rig.write())
    (new,) = await rig.nodes["a"].files.spread([rig.write()], "abc")
    for name in "abc":
        rig.path(name, new).unlink()
    rig.apply_written = lambda: rig.propose(Rewrite((old.name,), (replace(new, holders=tuple("abc")),)))
    assert (await rig.nodes["a"].files.replicators[0].census()).missing
