"""`consume --make-ids` does not count again what release 0.2.0 sent and did not commit."""

import asyncio
import contextlib
import json
from hashlib import sha256
from uuid import uuid4

from confluent_kafka import Consumer, TopicPartition

from kestrel.client import AsyncClient
from kestrel.loading import former, relay
from kestrel.loading.kafka import Topic
from kestrel.loading.mapping import Mapping
from kestrel.loading.rejects import Rejects
from tests.cluster import event, wait_until
from tests.loading.test_kafka import brokers, counted  # noqa: F401
from tests.serving.reading import save, this_minute


def former_id(partition, offset, place=0):
    return f"{sha256(b'events').hexdigest()[:16]}-{partition}-{offset}-{place}"


async def consume(cluster, source, folder, token=None, make_ids=True):
    """Until all that was produced is committed."""
    async with AsyncClient(cluster.gateways, token or cluster.admin_token) as client:
        topic = Topic("events", {"bootstrap.servers": source.address, "group.id": "g", "session.timeout.ms": "6000"})
        with contextlib.closing(Rejects(folder / "rejects")) as rejects:
            stop, running = (
                asyncio.Event(),
                relay.Relay(topic, client.transport, Mapping(make_ids=make_ids), rejects, 8, print),
            )
            task = asyncio.create_task(running.run(stop))
            try:
                await asyncio.to_thread(
                    wait_until, lambda: task.done() or source.committed() == source.produced, timeout=120
                )
            finally:
                stop.set()
                await task
                await topic.close()


def rewind(source):
    """The mock takes a commit only from a member."""
    settings = {"bootstrap.servers": source.address, "group.id": "g", "session.timeout.ms": "6000"}
    with contextlib.closing(Consumer({**settings, "enable.auto.commit": "false"})) as tool:
        tool.subscribe(["events"])
        wait_until(lambda: (tool.poll(0.1), tool.assignment())[1], timeout=120)
        tool.commit(offsets=[TopicPartition("events", 0, 0)], asynchronous=False)


async def test_what_both_releases_read_counts_once(shared_cluster, brokers, tmp_path):  # noqa: F811
    name, minute = uuid4().hex, this_minute()
    events = [event("", name, time=minute - n % 3 * 600_000, user=f"u{n}") for n in range(80)]
    brokers.produce(events[n : n + 2] for n in range(0, 80, 2))
    sent = [{**each, "id": former_id(n // 2 % 4, n // 8, n % 2)} for n, each in enumerate(events)]
    save(shared_cluster, sent[:20] + sent[40:60:3])
    await consume(shared_cluster, brokers, tmp_path)
    log = shared_cluster.get("/v1/log", {"advertiser": name, "from": minute - 3_600_000, "to": minute + 60_000})
    users = [each["event"]["user"] for each in map(json.loads, log.body.splitlines()) if each["verdict"] != "duplicate"]
    assert sorted(users) == sorted(each["user"] for each in events)


async def test_another_kafka_clusters_events_under_those_ids_hide_none(shared_cluster, brokers, tmp_path):  # noqa: F811
    own = event("", name := uuid4().hex, time=this_minute(), user="u")
    brokers.produce([own] * 3, partition=0)
    others = {"time": own["time"] + 1}, {"user": "v"}, {"campaign": "c2"}
    save(shared_cluster, [{**own, **other, "id": former_id(0, offset)} for offset, other in enumerate(others)])
    await consume(shared_cluster, brokers, tmp_path)
    assert counted(shared_cluster, name) == {"c1": (5, 0), "c2": (1, 0)}


async def test_a_group_searches_again_only_after_a_rewind(shared_cluster, brokers, tmp_path, monkeypatch):  # noqa: F811
    def saved_ids(*arguments, real=former.saved_ids):
        searches.append(arguments)
        return real(*arguments)

    own, searches = event("", name := uuid4().hex, time=this_minute()), []
    monkeypatch.setattr(former, "saved_ids", saved_ids)
    save(shared_cluster, [{**own, "id": former_id(0, 0)}])
    for total, is_searching in (2, True), (4, False):
        brokers.produce([own] * 2, partition=0)
        await consume(shared_cluster, brokers, tmp_path)
        assert (bool(searches), counted(shared_cluster, name)) == (is_searching, {"c1": (total, 0)})
        searches.clear()
    await asyncio.to_thread(rewind, brokers)
    await consume(shared_cluster, brokers, tmp_path)
    assert searches and counted(shared_cluster, name) == {"c1": (4, 0)}


async def test_an_ingest_token_still_consumes(shared_cluster, brokers, tmp_path):  # noqa: F811
    brokers.produce([event("", name := uuid4().hex)] * 5)
    await consume(shared_cluster, brokers, tmp_path, shared_cluster.token("ingest"))
    assert counted(shared_cluster, name) == {"c1": (5, 0)}
