"""Bug 2060: `consume` does not list an event that loses its id, if too many events already wait for that check."""

import asyncio

from kestrel.client import AsyncClient
from kestrel.loading import collisions
from kestrel.loading.kafka import Topic
from kestrel.loading.mapping import Mapping
from kestrel.loading.rejects import Rejects
from kestrel.loading.relay import Relay
from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_kafka_losses import until


@known_bug("neither sending nor committing waits for the check, so it passes over what it has no room for")
async def test_an_event_with_a_used_id_is_listed_under_any_load(shared_cluster, brokers, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(collisions, "COMPARED_ROWS", 1)
    monkeypatch.setattr(collisions, "LEAST_REST_S", 3600)
    async with AsyncClient(shared_cluster.gateways[0], shared_cluster.token("ingest")) as client:
        topic, stop = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g"}), asyncio.Event()
        relay = Relay(topic, client.transport, Mapping(), rejects := Rejects(tmp_path / "rejects"), 1, print)
        running = asyncio.create_task(relay.run(stop))
        for number, campaign in enumerate(["east", "east", "west"], 1):
            brokers.produce([event("1", "reused", campaign)], partition=0)
            await until(lambda number=number: brokers.committed() == number)
        stop.set()
        await running
        await topic.close()
        rejects.close()
    require(relay.totals.differing == 1, f"the event of west does not count, and is not listed: {relay.totals}")
