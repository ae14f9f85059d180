"""Random histories with sums, views and click caps. Once all files are back, every count is right again."""

from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.slowpath import relisting
from kestrel.slowpath.lost_files import Backfiller, accept_loss
from kestrel.storage.store import Unfetchable
from kestrel.timeline.records import encode_record
from tests.measures.test_history import Story


class Leader:
    """Plays the node, its files and workers, and the partition. The files that are `away` can't be fetched."""

    number, replica = 0, Mock()
    spread, require_room = AsyncMock(), Mock()

    def __init__(self, story):
        self._story, self.timeline, self.away = story, story.timeline, set()
        self.files = self.workers = self

    def now(self):
        return SimpleNamespace(monotonic=0)

    async def run(self, lane, job, *arguments):
        return job(self._story.store, *arguments)

    async def propose(self, record):
        return bool(self._story.append(1, False, encode_record(record)))

    async def fetch(self, refs):
        if names := tuple(ref.name for ref in refs if ref.name in self.away):
            raise Unfetchable("they are away", names)

    async def find_given_up(self, ref):
        return ref.name not in self.away

    async def spread_or_delete(self, refs, *_):
        return tuple(refs)


@pytest.mark.parametrize("seed", range(4))
async def test_files_that_come_back_in_any_order_give_the_counts_of_a_recount(tmp_path, monkeypatch, seed):
    story = Story(tmp_path, seed, 10_000)
    leader, random, timeline = Leader(story), story.random, story.timeline
    unpublished = AsyncMock(add=Mock(), confirm=leader.spread_or_delete)
    unpublished.__aenter__.return_value, unpublished.__aexit__.return_value = unpublished, None
    monkeypatch.setattr(relisting, "Unpublished", lambda node: unpublished)
    story.live(8)
    story.wait(20)
    story.settle()
    if seed % 2:
        story.compact()
    archives = random.sample(story.files("archive"), min(3, len(story.files("archive"))))
    blocks = [block for block in story.files("block") if block.overlaps(archives[0].start, archives[0].end)][:2]
    for file in archives + blocks:
        leader.away.add(file.name)
        await accept_loss(leader.fetch, leader, file.name)
    while await Backfiller(leader, leader.fetch, partial(leader.run, "compact"), leader.spread_or_delete).work([]):
        pass
    assert timeline.incomplete

    relister = relisting.Relister()
    for name in random.sample(sorted(leader.away), len(leader.away)):
        leader.away.remove(name)
        assert await relister.work(leader, leader)
    assert not (timeline.given_up() or timeline.absent or timeline.incomplete)
    story.check_counts()
    story.check_audit()
    story.restate(story.new_epoch())
    story.check_counts()
