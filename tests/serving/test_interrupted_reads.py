"""Reads whose files or leader go away while they run."""

import asyncio
import http.client
import json
from collections.abc import Callable
from contextlib import closing, nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlencode, urlsplit

import pytest

from kestrel.audit import rawlog
from kestrel.errors import Unavailable
from kestrel.serving import counts, direct, exact
from kestrel.serving.files import Superseded
from kestrel.serving.windows import Query
from kestrel.slowpath.compaction import plan_compaction
from tests.cluster import Cluster, event
from tests.serving.reading import MINUTE, save, this_minute
from tests.serving.site import Site
from tests.serving.world import HISTORY, START, World


class Leader:
    """Stands for a node and its one partition. `before_job` runs between a read's snapshot and its job."""

    closed, lost_until, node, replica = "", 0, Site.node, Site.replica

    def __init__(self, world: World, before_job: Callable[[], None]) -> None:
        self.state, self.timeline, self.fold = world.state, world.timeline, world.fold
        self.files = SimpleNamespace(store=world.store)
        self.workers, self.homes = self, {0: self}
        self.jobs = 0
        self._before_job = before_job

    def leading(self, _: int) -> "Leader":
        return self

    async def confirm(self) -> None:
        pass

    async def archive_stripes(self, *_: int) -> None:
        pass

    def age_ms(self) -> int:
        return 0

    def turn(self, *_: object) -> nullcontext[None]:
        return nullcontext()

    async def read(self, _: str, job: Callable[..., Any], *arguments: Any) -> Any:
        self.jobs += 1
        self._before_job()
        return job(self.files.store, *arguments)


def fragment(world: World) -> None:
    for _ in range(20):
        world.send()
        world.settle()


def compact_and_delete(world: World) -> None:
    before = set(world.timeline.files)
    while plan_compaction(world.timeline):
        world.compact()
    for name in before - world.timeline.files.keys():
        world.store.path(name).unlink()


def read_counts(leader: Any) -> bytes:
    query = Query("a1", None, list(range(START - HISTORY, START + 60)))
    return asyncio.run(direct.DirectReads(leader).read(counts.ReadCounts(partition=0, query=query, csv=False))).windows


def read_log(leader: Any) -> bytes:
    request = rawlog.ReadPage(0, "a1", START - HISTORY, START + 60, through=leader.timeline.archived)
    return asyncio.run(rawlog.read_page(leader, request)).lines


@pytest.fixture
def world(tmp_path: Path) -> World:
    world = World(tmp_path, 0)
    fragment(world)
    return world


@pytest.mark.parametrize("read", [read_counts, read_log])
def test_a_read_starts_over_when_compaction_removes_its_files(world: World, read: Callable[[Leader], bytes]) -> None:
    expected = read(Leader(world, lambda: None))
    exact._reader.cache_clear()  # It would answer from the pages that it has read.
    leader = Leader(world, lambda: compact_and_delete(world))
    assert b'"c1"' in expected
    assert read(leader) == expected
    assert leader.jobs == 2


@pytest.mark.parametrize("read", [read_counts, read_log])
def test_a_read_gives_up_if_its_files_keep_being_replaced(world: World, read: Callable[[Leader], bytes]) -> None:
    def replace_files() -> None:
        compact_and_delete(world)
        fragment(world)

    with pytest.raises(Superseded):
        read(Leader(world, replace_files))


@pytest.mark.parametrize("read", [read_counts, read_log])
def test_a_lost_file_is_an_error_and_not_zeros(world: World, read: Callable[[Leader], bytes]) -> None:
    for name in world.timeline.files:
        world.store.path(name).unlink()
    with pytest.raises(Unavailable, match="not on this node"):
        read(Leader(world, lambda: None))


def test_a_log_survives_a_takeover_midway_and_is_cut_off_without_a_quorum(
    start_cluster: Callable[..., Cluster],
) -> None:
    """A page is larger than the sockets' buffers, so the gateway asks for the second only once the first is read."""
    cluster, now = start_cluster("--partitions", "1"), this_minute()
    ids = [f"e{n}" for n in range(rawlog.PAGE_RECORDS + 5000)]
    for first in range(0, len(ids), 5000):
        save(cluster, [event(name, time=now, padding="x" * 1000) for name in ids[first : first + 5000]])
    leader = cluster.index(cluster.leader(0))
    gateway, third = (leader + 1) % 3, (leader + 2) % 3
    path = "/v1/log?" + urlencode({"advertiser": "a1", "from": now, "to": now + MINUTE})

    def download(dying: int) -> bytes:
        with closing(http.client.HTTPConnection(urlsplit(cluster.gateways[gateway]).netloc, timeout=60)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.admin_token}"})
            response = connection.getresponse()
            assert response.status == 200
            cluster.kill(dying)
            return response.read()

    assert [json.loads(line)["event"]["id"] for line in download(leader).splitlines()] == ids
    with pytest.raises(http.client.IncompleteRead):
        download(third)
    assert cluster.get(path, node=gateway).status == 503
