"""Without a quorum, a replica answers polls with a cursor."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from types import SimpleNamespace

import pytest

from kestrel.errors import Unavailable
from kestrel.log.route import Route, Voter
from kestrel.serving.messages import Fetch
from kestrel.serving.source import Confirm, Read
from kestrel.times import uptime
from tests.cluster import event
from tests.serving.reading import MINUTE, save, this_minute
from tests.serving.site import Reader, clicks, running_site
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
            replica = SimpleNamespace(
                state=site.state, timeline=site.timeline, fold=site.fold, leading=False, lost_until=0
            )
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

            site.call, site.homes = without_a_leader, {0: replica}
            site.view.routes[0] = Route(0, (Voter("survivor"),))
            for _ in range(3):
                began = time.monotonic()
                answers = await asyncio.gather(site.poll("a2", after=cursor), *(site.poll(after=0) for _ in range(40)))
                assert ({each.get("stale") for each in answers}, {*map(clicks, answers[1:])}) == ({True}, {1})
                assert (answers[0]["cursor"] >= cursor, time.monotonic() - began < 1) == (True, True)

    on_virtual_clock(story(), monkeypatch)


def as_replica(site):
    timeline = deepcopy(site.timeline)
    state = SimpleNamespace(timeline=timeline, feed=deepcopy(site.state.feed))
    return SimpleNamespace(state=state, timeline=timeline, fold=site.fold, leading=False, lost_until=0)


@pytest.mark.parametrize("lagging_s, current_s", [(0, 0.05), (0, 99)])
def test_no_readers_cursor_holds_up_anothers(tmp_path, monkeypatch, lagging_s, current_s):
    async def story():
        with running_site(tmp_path) as site:
            replicas = {"lagging": (as_replica(site), lagging_s)}
            site.send("elsewhere", "a2")
            replicas["current"], newest = (as_replica(site), current_s), site.timeline.position

            async def without_a_leader(node, message, *_, **__):
                replica, delay_s = replicas.get(node, (None, 99))
                await asyncio.sleep(min(delay_s, 3))
                if delay_s > 3:
                    raise Unavailable("it is out of reach")
                site.homes = {0: replica}
                return await site.handlers[type(message)](message)

            async def wait_for_stream(after):
                began = time.monotonic()
                await site.open_stream(reader=(reader := Reader()), after=after)
                await site.until(reader.messages)
                assert reader.messages()[0]["cursor"] >= after
                readers.append(reader)
                return time.monotonic() - began

            site.call, readers = without_a_leader, []
            site.view.routes[0] = Route(0, (Voter("lagging"), Voter("current")))
            await wait_for_stream(0)
            ahead = asyncio.create_task(wait_for_stream(newest))
            for _ in range(40):
                assert await wait_for_stream(0) < 1
                await asyncio.sleep(0.02)
            assert not [reader for reader in readers if b"event: error" in reader.received]
            assert ahead.cancel() if current_s > 3 else await ahead < 1

    on_virtual_clock(story(), monkeypatch)


def test_a_replicas_answer_that_was_overtaken_ends_no_stream(tmp_path, monkeypatch):
    async def story():
        with running_site(tmp_path) as site:
            site.homes = {0: as_replica(site)}
            late = await site.handlers[Fetch](fetch := Fetch(0, 0, True, partition=0, at_least=0))
            site.send("second")
            await site.open_stream()
            await site.until(site.messages)
            for channel in site.reads.rounds.channels:
                channel.take(fetch, late, uptime())
            site.send("third")
            await site.until(lambda: b"event: error" in site.received or clicks(site.messages()[-1]) == 3)
            assert b"event: error" not in site.received

    on_virtual_clock(story(), monkeypatch)


def test_a_replica_answers_if_only_the_bulk_connection_to_the_leader_is_dead(tmp_path, monkeypatch):
    async def story():
        with running_site(tmp_path) as site:
            call, site.homes = site.call, {0: as_replica(site)}
            site.view.routes[0] = Route(0, (Voter("other"),))

            async def half_cut(node, message, *arguments, bulk=False):
                if bulk and (isinstance(message, Confirm) or message.at_least is None):
                    await asyncio.Event().wait()
                return await call(node, message, *arguments)

            site.call = half_cut
            async with asyncio.timeout(1):
                assert (await site.poll(after=0, top=1))["stale"]

    on_virtual_clock(story(), monkeypatch)
