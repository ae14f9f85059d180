"""Without a quorum, a replica answers polls with a cursor."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from types import SimpleNamespace

import pytest

from kestrel.errors import Unavailable
from kestrel.log.route import Route, Voter
from kestrel.serving.source import Read
from tests.cluster import event
from tests.serving.reading import MINUTE, save, this_minute
from tests.serving.site import clicks, running_site
from tests.serving.test_channel import on_virtual_clock


def test_a_replica_answers_a_crowd_of_polls_with_a_cursor(start_cluster):
    cluster, minute, names = start_cluster("--partitions", "1"), this_minute(), [f"a{n}" for n in range(40)]
    save(cluster, [event(f"e{m}", name, time=minute - m * MINUTE) for name in names for m in range(60)])
    survivor = ((leader := cluster.index(cluster.leader(0))) + 1) % 3

    def poll(name):
        began, hour = time.monotonic(), {"from": minute - 59 * MINUTE, "to": minute + MINUTE}
        status = cluster.get("/v1/counts", {"advertiser": name, "after": 0, **hour}, node=survivor).status
        return status, round(time.monotonic() - began, 1)

    for number in range(20):
        save(cluster, [event(f"b{number}", "busy")])
        poll("busy")
    cluster.kill(leader, 3 - leader - survivor)
    time.sleep(4)
    with ThreadPoolExecutor(40) as pool:
        outcomes = [each for _ in range(2) for each in pool.map(poll, names)]
    assert {status for status, _ in outcomes} == {200}


@pytest.mark.parametrize("cache", ["empty", "level with the replica", "ahead of the replica"])
def test_each_such_poll_is_answered_within_a_second(tmp_path, monkeypatch, cache):
    async def story():
        with running_site(tmp_path) as site:
            replica = SimpleNamespace(state=site.state, timeline=site.timeline, fold=site.fold, leading=False)
            if cache == "ahead of the replica":
                replica.timeline = deepcopy(site.timeline)
                replica.state = SimpleNamespace(timeline=replica.timeline, feed=deepcopy(site.state.feed))
                site.send("elsewhere", "a2")
            cursor = 0 if cache == "empty" else (await site.poll("a2"))["cursor"]
            call = site.call

            async def without_a_leader(node, message, *arguments, **options):
                if isinstance(message, Read) and message.at_least is not None:
                    return await call(node, message, *arguments, **options)
                await asyncio.sleep(3)
                raise Unavailable("there is no leader")

            site.call, site.partitions = without_a_leader, {0: replica}
            site.view.routes[0] = Route(0, (Voter("survivor"),))
            for _ in range(3):
                began = time.monotonic()
                answers = await asyncio.gather(site.poll("a2", after=cursor), *(site.poll(after=0) for _ in range(40)))
                assert ({each.get("stale") for each in answers}, {*map(clicks, answers[1:])}) == ({True}, {1})
                assert (answers[0]["cursor"] >= cursor, time.monotonic() - began < 1) == (True, True)

    on_virtual_clock(story(), monkeypatch)
