"""With an admin's token, `consume` asks twice about each advertiser with an odd campaign before it sends anything."""

from uuid import uuid4

from kestrel.client.transport import Transport
from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_former_ids import consume
from tests.loading.test_kafka import brokers  # noqa: F401


@known_bug("there is no question for many advertisers' names at once")
async def test_many_advertisers_take_few_requests(shared_cluster, brokers, tmp_path, monkeypatch):  # noqa: F811
    asked, call = [], Transport.call
    monkeypatch.setattr(Transport, "call", lambda *args: (asked.append(args[1].path), call(*args))[1])
    brokers.produce([event("e1", uuid4().hex, "sale ") for _ in range(300)])
    await consume(shared_cluster, brokers, tmp_path, make_ids=False)
    require(len(asked) < 100, f"{len(asked)} questions")
