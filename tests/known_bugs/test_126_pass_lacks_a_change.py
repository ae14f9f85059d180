"""A finished pass of the feed lacks a change that was made between its pages."""

from kestrel.changes import lines
from tests.changes.test_against_counts import Follower
from tests.known_bugs.expecting import known_bug, require
from tests.slowpath.world import MIDNIGHT, World, event


@known_bug("a pass never goes back to minutes that it has sent")
def test_a_finished_pass_has_every_change_made_before_its_last_page(tmp_path, monkeypatch):
    monkeypatch.setattr(lines, "PAGE_ROWS", 4)
    world = World(tmp_path)
    world.send(*(event(f"e{n}", MIDNIGHT - 99 + n) for n in range(20)))
    world.settle()
    follower = Follower(world)
    assert follower.page() and follower.place.slice
    world.send(event("late", MIDNIGHT - 99))
    world.settle()
    while follower.place.slice:
        follower.page()
    served = follower.served()
    behind = [key for key in served if follower.table[key]["campaigns"] != served[key]["campaigns"]]
    follower.check()
    require(not behind, f"the pass has ended, and only the next one brings {behind}")
