"""Real nodes, while one advertiser sends more than its partition can save. Events enter through a fourth node."""

import asyncio
import contextlib
import itertools
import json
import os
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest

from kestrel.bench import impairments
from kestrel.names import partition_of
from tests.cluster import event, wait_until
from tests.cores import confine, set_one_aside
from tests.gateway.harness import request

pytestmark = pytest.mark.alone

PARTITIONS = 2
WHALE, *NEIGHBOURS = [name for n in range(60) if partition_of(name := f"a{n}", PARTITIONS) == 0][:11]
ELSEWHERE = next(name for n in range(60) if partition_of(name := f"a{n}", PARTITIONS) == 1)
NAMES = ([WHALE] * 38 + [None, ELSEWHERE]) * 10
"""Of a request's events. None stands for a neighbour."""


class Flood:
    def __init__(self, cluster, senders, kind="impression", copies=1):
        self.cluster, self.gateway = cluster, cluster.add_node("--roles", "gateway")
        self.sent, self.failed = Counter(), Counter()
        self._senders, self._names, self._counts = senders, NAMES * copies, Counter(NAMES * copies)
        neighbours = itertools.cycle(NEIGHBOURS)
        events = [
            event(f"<id>-{number}", name or next(neighbours), type=kind, time="<time>")
            for number, name in enumerate(self._names)
        ]
        self._body = "\n".join(map(json.dumps, events)).encode()
        self._numbers, self._is_on = itertools.count(), True
        cluster.wait_healthy()

    @contextlib.asynccontextmanager
    async def running(self):
        async with asyncio.TaskGroup() as tasks:
            for _ in range(self._senders):
                tasks.create_task(self._send())
            yield
            self._is_on = False

    async def until(self, check, what):
        return await asyncio.to_thread(wait_until, check, what, 120)

    async def _send(self):
        reader = None
        while self._is_on:
            if reader is None:
                address = urlsplit(self.cluster.gateways[self.gateway])
                reader, writer = await asyncio.open_connection(address.hostname, address.port)
            body = self._body.replace(b"<id>", b"%08d" % next(self._numbers))
            body = body.replace(b'"<time>"', b"%d" % (time.time() * 1000))
            writer.write(request("POST", "/v1/events", body, self.cluster.admin_token))
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            answer = json.loads(await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0])))
            if b"connection: close" in head:
                reader = writer.close()
            if again := self._note(answer):
                await asyncio.sleep(0.3 * again / len(self._names))
        writer.close()

    def _note(self, answer):
        again = answer["refused"] + answer["unconfirmed"] if "refused" in answer else range(len(self._names))
        self.sent.update(self._counts)
        self.failed.update(map(self._names.__getitem__, again))
        return len(again)


@pytest.fixture
def slow_disks(tmp_path, monkeypatch):
    """Gives the nodes that are passed to it disks of 1 MiB a second, which fill up on any processor."""
    (setting := tmp_path / "impairment").write_text("{}")
    monkeypatch.setenv(impairments.SETTING, str(setting))
    monkeypatch.setenv("PYTHONPATH", str(Path(impairments.__file__).with_name("impaired")), prepend=os.pathsep)

    def slow(cluster):
        nodes = {node["name"]: node["pid"] for node in cluster.nodes[:3]}
        slowed = impairments.Impairment(nodes, disk_operations_per_s=9000, disk_mib_per_s=1)
        (draft := tmp_path / "draft").write_bytes(msgspec.json.encode(slowed))
        draft.replace(setting)

    return slow


@pytest.mark.parametrize(
    ("kind", "logs", "copies"), [("impression", 1, 1), ("click", 2, 1), ("impression", 2, 1), ("impression", 1, 30)]
)
async def test_the_advertiser_that_overloads_a_partition_is_refused_first(
    slow_disks, start_cluster, kind, logs, copies
):
    """With 30 copies, a body has over 1 MiB."""
    cluster = start_cluster("--partitions", str(PARTITIONS))
    if logs > 1:
        assert cluster.post("/v1/spread", {"advertiser": WHALE, "over": logs}).status < 300
        wait_until(lambda: cluster.status()["partitions"][0]["logs"] == logs, "the stripes to open")
    flood = Flood(cluster, 300 // copies, kind, copies)
    slow_disks(cluster)
    async with flood.running():
        await flood.until(lambda: flood.failed[WHALE] > 100_000, "the whale to be refused")
        flood.sent.clear(), flood.failed.clear()
        await asyncio.sleep(5)
        shares = {name: flood.failed[name] / flood.sent[name] for name in flood.sent}
    assert shares[WHALE] > 0.2 and max(shares[None], shares[ELSEWHERE]) < shares[WHALE] / 4, (
        f"the shares that were refused, where {WHALE} overloads and None stands for its neighbours: {shares}"
    )


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the gateway needs a core of its own")
async def test_windows_close_and_an_emptied_replica_catches_up_during_a_long_overload(start_cluster):
    """The three replicas share one core, and the senders always have more."""
    minute, cluster = int(time.time()) // 60 - 3, start_cluster("--partitions", str(PARTITIONS))
    assert cluster.send([event("first", WHALE, time=minute * 60_000)]).status == 200
    flood, core = Flood(cluster, 400), set_one_aside()
    for node in range(4):
        confine(cluster.pid(node), os.sched_getaffinity(0) if node == flood.gateway else {core})
    query = {"advertiser": WHALE, "from": minute * 60_000, "to": (minute + 1) * 60_000}
    async with flood.running():
        await flood.until(lambda: flood.sent[WHALE] > 1_000_000, "a long log")
        assert (await asyncio.to_thread(cluster.post, "/v1/settings", {"lateness": "1m"})).status == 200
        follower = next(f"n{n}" for n in range(3) if f"n{n}" != cluster.leader(0))
        await asyncio.to_thread(cluster.kill, follower)
        cluster.wipe(follower)
        cluster.restart(follower)
        confine(cluster.pid(follower), {core})
        await asyncio.to_thread(cluster.wait_healthy, 120)
        await flood.until(lambda: cluster.get("/v1/counts", query).json()["windows"][0]["kind"] == "exact", "a closing")
        sent = flood.sent[WHALE]
        await flood.until(lambda: flood.sent[WHALE] > sent + 100_000, "the overload to go on")
    assert cluster.get("/v1/counts", query).json()["windows"][0]["campaigns"]["c1"]["impressions"] == 1
