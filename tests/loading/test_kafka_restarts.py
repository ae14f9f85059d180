"""What a consumer must remember from one start to the next."""

import asyncio
import json

import pytest

from kestrel.client import AsyncClient
from kestrel.errors import Invalid
from kestrel.loading import relay
from kestrel.loading.deferring import DeferredEvents
from kestrel.loading.mapping import Mapping
from kestrel.loading.wanted import Gate
from tests.client.fake_gateway import FakeGateway
from tests.cluster import event
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_kafka_losses import relaying, until

# ruff: noqa: F811


async def test_a_mistyped_key_stops_it_but_a_rare_one_need_turn_up_only_once(brokers, tmp_path, monkeypatch):
    monkeypatch.setattr(relay, "SEARCHED_MESSAGES", 3)
    monkeypatch.setattr(relay.Relay, "_keep_checking", lambda _: asyncio.sleep(0))  # Each start has a new gateway.
    right, mistyped = (Mapping(amounts={"revenue": key}) for key in ("total", "totl"))
    brokers.produce([event("sale", total=2)], partition=0)
    async with relaying(brokers, tmp_path, mapping=right, cluster="ab" * 6) as run:
        await until(lambda: brokers.committed() == 1)
    brokers.produce([event(f"e{number}") for number in range(5)], partition=0)
    async with relaying(brokers, tmp_path, mapping=mistyped, cluster="ab" * 6) as run:
        with pytest.raises(Invalid, match="no event among 5 has totl"):
            await run.task
    assert (run.gateway.written, brokers.committed()) == ([], 1)
    async with relaying(brokers, tmp_path, mapping=right, cluster="ab" * 6) as run:
        await until(lambda: brokers.committed() == 6 or run.task.done())
    assert len(run.gateway.written) == 5


@pytest.mark.parametrize("metadata", ['{"kestrel":1,"spans":[]}', "", "[1]", "{}"])
def test_a_commit_that_notes_no_keys_proves_none(metadata):
    (gate := Gate(Mapping(amounts={"revenue": "total"}))).add([json.dumps(event("e"))])
    gate.take_earlier(metadata)
    assert gate.missing == {"total"}


def test_a_key_that_is_declared_rare_is_not_waited_for(read):
    flags = json.dumps(event("e")) + "\n", "--amount=revenue=Order.Total"
    assert "or pass --optional KEY" in read(*flags, name="a.ndjson").message
    assert len(read(*flags, "--optional=Order.Total", name="a.ndjson").events) == 1


async def test_only_the_same_group_resumes_retries_also_behind_a_link(tmp_path):
    async def written(group, *events, verdict="saved"):
        async with FakeGateway(lambda *_: verdict) as gateway, AsyncClient(gateway.url, "token") as client:
            deferred = DeferredEvents(client.transport, tmp_path / "rejects", group)
            deferred.resume()
            deferred.add([json.dumps(event(each)).encode() for each in events])
            assert await deferred.sync()
            await deferred.close()
        return gateway.written

    (tmp_path / "rejects").symlink_to(tmp_path / "elsewhere")
    assert await written("live", "e", verdict="refused") == await written("test") == []
    assert await written("live") == ["e"]
