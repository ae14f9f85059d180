"""A home goes back to before its stripes' archives were merged, and their holders have deleted the originals."""

import asyncio
import copy
import shutil
from unittest.mock import Mock, patch

import pyarrow.parquet
import pytest
from msgspec.structs import replace

from kestrel.control import api
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.slowpath import carving, salvaging
from kestrel.slowpath.compaction import Job, compact
from kestrel.storage.salvage import salvage
from kestrel.timeline.records import Missing
from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_given_up import begin
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic


def archives(timeline):
    return [ref for ref in timeline.files.values() if ref.kind == "archive"]


def records(world, refs):
    paths = [(ref.share, promises.path_of(world, min(promises.sound_copies(world, ref)), ref)) for ref in refs]
    rows = [(share, row) for share, path in paths for row in pyarrow.parquet.ParquetFile(path).read().to_pylist()]
    return sorted(rows, key=lambda each: each[1]["position"])


@pytest.mark.parametrize("days_ago", [0, 0.02], ids=["open windows", "closed windows"])
def test_the_listed_archives_are_written_again_from_the_merged_ones(days_ago):
    async def story(world):
        def home():
            return world.processes[world.routes[0].leader].node.partitions[0]

        async def step():
            await asyncio.gather(*(traffic.send(ADVERTISERS[0], days_ago) for _ in range(8)))
            await world.processes[world.routes[0].leader].spawn(home().archive_all_written())

        await world.create(9, partitions=1)
        world.spread(0, 2)
        await world.until(lambda status: status.partitions[0].logs == 2, "the partition is spread")
        traffic, replicas = Traffic(world), world.routes[0].nodes
        await step()
        await step()
        await asyncio.sleep(1)
        before = records(world, listed := archives(home().timeline))
        images = {name: copy.deepcopy(world.hosts[name].disk.images) for name in replicas}
        for name in replicas:
            shutil.copytree(world.hosts[name].folder, world.folder / "snapshots" / name)
        while any(ref.name in home().timeline.files for ref in listed):
            await step()
        await world.until(lambda _: not any(promises.sound_copies(world, ref) for ref in listed), "they are deleted")

        for name in replicas:
            world.wipe(name)
            (world.folder / "snapshots" / name).rename(world.hosts[name].folder)
            world.hosts[name].disk.images = images[name]
            world.start(name)
        del world.timelines[0]
        await world.until(lambda status: "trust-disks 0 " in str(status.problems), "it is offered")
        await world.on_any_node(lambda node: api._trust_disks(node, Mock(params={"partition": "0"})))
        await world.until(lambda status: status.summary.partitions_available, "the partition goes on")
        await world.until(
            lambda _: not {ref.name for ref in listed} & home().timeline.files.keys(), "they are back", 60
        )
        await world.until_healthy()
        after = records(world, archives(home().timeline))
        assert len(before) == 16 and after[:16] == before
        assert len({row["id_text"] for _, row in after}) == len(after)
        assert not (home().timeline.absent or home().timeline.incomplete)

    simulate(0, story)


@pytest.mark.parametrize("is_whole", [True, False], ids=["all records", "one is missing"])
def test_nodes_that_each_have_some_of_an_archives_records_write_it_together(is_whole):
    async def story(world):
        def home():
            return world.processes[world.routes[0].leader].node.partitions[0]

        await world.create(3, partitions=1)
        traffic, names, halves = Traffic(world), sorted(world.hosts), {}
        while not any(ref.level for ref in archives(home().timeline)):
            await traffic.send(ADVERTISERS[0])
            await world.processes[world.routes[0].leader].spawn(home().archive_all_written())
            for ref in archives(home().timeline):
                if not ref.level and ref.name not in halves:
                    halves[ref.name] = [names[:2], names[2:]][len(halves) % 2] if halves or is_whole else []
                    for name in halves[ref.name]:
                        files = world.processes[name].node.files
                        await world.processes[name].spawn(files.fetch([ref]))
                        salvage(files.store, 0, 0, [ref.name])
        await asyncio.sleep(1)
        before = records(world, archives(home().timeline))
        (merged,) = (ref for ref in archives(home().timeline) if ref.level)
        gone = merged.name, *(halves.keys() - home().timeline.files.keys())
        images = {name: copy.deepcopy(world.hosts[name].disk.images) for name in names}
        await traffic.send(ADVERTISERS[0])
        await asyncio.sleep(2)
        for name in names:
            world.processes[name].crash()
            for each in gone:
                (world.hosts[name].folder / "files" / each).unlink(missing_ok=True)
            world.hosts[name].disk.images = images[name]
            world.start(name)
        del world.timelines[0]
        await world.until(lambda status: "trust-disks 0 " in str(status.problems), "it is offered")
        with patch.object(carving, "rewrite_records", wraps=carving.rewrite_records) as writing:
            await world.on_any_node(lambda node: api._trust_disks(node, Mock(params={"partition": "0"})))
            await asyncio.sleep(30)
            written = writing.call_count
            await asyncio.sleep(40)
        assert 2 <= written == writing.call_count, "a vain attempt is not repeated for ever"
        if is_whole:
            await world.until_healthy()
            assert records(world, archives(home().timeline)) == before
        assert (merged.name in home().timeline.absent) == (merged.name in home().timeline.files) == (not is_whole)

    simulate(0, story)


@pytest.mark.parametrize("is_whole", [True, False], ids=["all files", "one is missing"])
def test_nodes_that_each_have_one_descendant_of_a_partly_expired_archive_write_it_together(is_whole):
    async def story(world):
        scene, now = await begin(world)
        await asyncio.gather(*(scene.traffic.send(ADVERTISERS[0], days) for days in (1, 10, 19, 28)))
        await scene.leader.spawn(scene.home.archive_all_written())
        await asyncio.sleep(0.5)
        (lost,), store = archives(scene.timeline), scene.leader.node.files.store
        before = [row for _, row in records(world, [lost])]
        job = Job((lost,), start := now - 25 * DAY_MINUTES, END_OF_TIME, position=scene.timeline.position)
        merged = [ref for ref in compact(store, job).added if ref.kind == "archive"]
        for name, ref in zip(sorted(world.hosts), merged[not is_whole :], strict=False):
            other = world.processes[name].node.files.store
            store.path(ref.name).rename(other.path(ref.name))
            salvage(other, 0, 0, [ref.name])
        scene.lose(lost)
        await scene.leader.spawn(scene.home.propose(Missing((lost.name,))))
        search_for = salvaging._search_for
        with patch.object(salvaging, "_search_for", lambda *given: replace(search_for(*given), start=start)):
            assert await scene.leader.spawn(salvaging.Salvager().work(scene.leader.node, scene.home)) == is_whole
        if is_whole:
            after = [row["position"] for _, row in records(world, archives(scene.timeline))]
            assert len(after) == 3 and {*after} < {row["position"] for row in before}

    simulate(0, story)
