"""A job's counts don't depend on where its files lie, even if they move while it runs."""

from pathlib import Path
from random import Random

import pytest

from kestrel.archive.minutes import Minutes
from kestrel.archive.ordered import read_originals
from kestrel.archive.repeats import find_duplicates
from kestrel.archive.scan import Selection
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch
from kestrel.errors import Damaged
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.raw import recount
from kestrel.storage.ranges import Remote
from tests.slowpath.traffic import RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, World, as_table, event


def keep_moving(world: World, random: Random) -> None:
    """Each time that a job asks for a file, it is either here or on another node."""
    store = world.store
    store.ranges.from_holders = lambda ref, at, size: memoryview(store.path(ref.name).read_bytes())[at : at + size]
    store.sources = lambda refs: [
        random.choice([store.path(ref.name), Remote(ref.name, ref, store.ranges)]) for ref in refs
    ]


@pytest.mark.parametrize("seed", range(4))
def test_a_recount_finds_all_duplicates_while_its_files_move(tmp_path: Path, seed: int) -> None:
    traffic = Traffic(seed)
    world, epoch = World(tmp_path), Epoch(2, traffic.random.choice(RULE_SETS))
    for now in range(MIDNIGHT, MIDNIGHT + 8):
        world.send(*(traffic.draw(now, now - 20, now + 1) for _ in range(30)))
        world.wait(1)
        world.settle()
    assert any(world.duplicates().values())
    keep_moving(world, traffic.random)
    scope = None, MIDNIGHT - 60, MIDNIGHT + 60, epoch, world.timeline.archived
    counts = recount(world.store, world.timeline.settings, world.files("archive"), *scope)
    assert as_table(counts.to_table(Counter().table().schema)) == world.expected(epoch=epoch)


def test_a_part_that_was_never_searched_has_no_verdict(tmp_path: Path) -> None:
    world, everything = World(tmp_path), Selection(Minutes(0, END_OF_TIME))
    world.send(event("a", MIDNIGHT), event("a", MIDNIGHT))
    world.settle()
    (part,) = everything.parts(world.store, files := world.files("archive"))

    def verdicts(searched):
        return find_duplicates(world.store, world.timeline.settings, searched, everything, world.timeline.schedule)

    assert read_originals(everything, part, verdicts(files))[1].tolist() == [True, False]
    with pytest.raises(Damaged, match="never searched for duplicates"):
        read_originals(everything, part, verdicts([]))
