"""`consume` does not clean a name or an id that the cluster has as written."""

import asyncio
import json
from uuid import uuid4

import pytest

from tests.cluster import event
from tests.loading.test_former_ids import consume
from tests.loading.test_kafka import brokers, counted  # noqa: F401
from tests.loading.test_kafka_losses import relaying, until
from tests.serving.reading import save


async def test_events_that_came_by_another_route_count_once(shared_cluster, brokers, tmp_path):  # noqa: F811
    name = uuid4().hex
    both = [event("e1 ", name), event("e2", f"{name} "), event("e3", name, "c1\u00a0x")]
    save(shared_cluster, both)
    brokers.produce([[*both, event("e4 ", name), event("e5", f" {name}", " c1")]])
    await consume(shared_cluster, brokers, tmp_path, make_ids=False)
    assert counted(shared_cluster, name) == {"c1": (3, 0), "c1\u00a0x": (1, 0)}
    reasons = [json.loads(line)["reason"] for line in (tmp_path / "rejects").read_text().splitlines()]
    assert [reason.split()[4] for reason in reasons] == ["advertiser", "campaign"]


async def test_an_ingest_token_checks_advertisers_and_goes_on(shared_cluster, brokers, tmp_path):  # noqa: F811
    save(shared_cluster, [known := event("e1", f"{(name := uuid4().hex)} ")])
    brokers.produce([known, event("e2", f" {name}", " c1")])
    await consume(shared_cluster, brokers, tmp_path, shared_cluster.token("ingest"), make_ids=False)
    assert counted(shared_cluster, name) == {"c1": (1, 0)}
    assert "--verbatim" in json.loads((tmp_path / "rejects").read_text())["reason"]


async def test_an_ingest_token_rejects_what_another_route_may_have(shared_cluster, brokers, tmp_path):  # noqa: F811
    name = uuid4().hex
    earlier, later, twin = event("e1 ", name), event(" e2", name), event("e3", name, "c2 ")
    save(shared_cluster, [earlier, twin])
    brokers.produce([[earlier, later, twin, event("e4", name)]])
    await consume(shared_cluster, brokers, tmp_path, shared_cluster.token("ingest"), make_ids=False)
    save(shared_cluster, [later])
    assert counted(shared_cluster, name) == {"c1": (3, 0), "c2 ": (1, 0)}
    reasons = [json.loads(line)["reason"] for line in (tmp_path / "rejects").read_text().splitlines()]
    assert ["--map id=id" in reason for reason in reasons] == [True, True, False]


@pytest.mark.parametrize("odd", [event("e "), event("e", "a1 ")])
async def test_questions_wait_out_an_outage_but_not_a_proxy_for_events_alone(brokers, tmp_path, odd):  # noqa: F811
    async with relaying(brokers, tmp_path) as run:
        run.gateway.problems = [503] * 10_000
        await asyncio.to_thread(brokers.produce, [odd])
        await until(lambda: run.relay.obstacle)
        assert not any(run.gateway.requests)
        run.gateway.problems.clear()
        await until(lambda: run.task.done() or brokers.committed() == 1)
    assert run.gateway.written == ["e"]
