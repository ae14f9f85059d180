"""A consumer lists the events that don't count because another event has their id, whoever sent that one."""

import json

from kestrel.loading import collisions
from tests.cluster import event, wait_until
from tests.loading.test_kafka import brokers, consume, counted  # noqa: F401
from tests.loading.test_kafka_losses import relaying, until

# ruff: noqa: F811


def test_the_listed_events_are_those_that_the_log_does_not_count(shared_cluster, brokers, consume, tmp_path):
    assert shared_cluster.send([event("0", "numbered", "api")]).status == 200
    sent = [event(str(number), "numbered", campaign) for number in range(8) for campaign in ("east", "west")]
    sent += [event("again", "numbered", "north", user=user) for user in "uv"]
    sent += [event("repeated", "numbered", "south")] * 2
    brokers.produce(sent)
    member = consume(shared_cluster)
    wait_until(lambda: brokers.committed() == len(sent), timeout=120)
    member.process.terminate()
    assert member.process.wait(60) == 0 and (member.last["differing"], member.last["uncompared"]) == (10, 0)
    rejects = map(json.loads, (tmp_path / "events.rejects.ndjson").read_text().splitlines())
    listed = [sent[4 * each["line"] + int(each["file"][-1])]["campaign"] for each in rejects]
    counts = counted(shared_cluster, "numbered")
    totals = [counts.get(name, (0, 0))[0] + listed.count(name) for name in ("east", "west", "north", "south")]
    assert totals == [8, 8, 2, 1]


async def test_what_can_not_be_compared_is_tallied_and_holds_nothing_up(brokers, tmp_path, monkeypatch):
    monkeypatch.setattr(collisions, "COMPARED_ROWS", 1)
    async with relaying(brokers, tmp_path) as run:
        for number in 1, 2, 3:
            brokers.produce([event(str(number))], partition=0)
            await until(lambda number=number: brokers.committed() == number)
        await until(lambda: run.relay.totals.uncompared == 2)
    assert run.relay.totals.uncompared == 3
