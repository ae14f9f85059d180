"""A gateway sets rates, and the leader's answer is lost."""

import asyncio
import json
from unittest.mock import patch
from weakref import WeakValueDictionary

import pytest
from msgspec.structs import replace

from kestrel.billing.endpoints import _write_rates
from kestrel.billing.leader import Clerk, GetHistory
from kestrel.billing.relay import Document
from kestrel.errors import Unconfirmed
from kestrel.http.messages import Request
from tests.simulator.fleet.run import simulate


def body(cpc):
    return json.dumps({"currency": "USD", "cpc": cpc}).encode()


@pytest.mark.parametrize("has_rival", [False, True])
def test_rates_are_set_only_once(has_rival):
    set_rates, lost = Clerk.set_rates, []

    async def losing_the_first_answer(clerk, request):
        answer = await set_rates(clerk, request)
        if lost:
            return answer
        lost.append(request)
        if has_rival:
            await set_rates(clerk, replace(request, seen=None, body=body("2")))
        raise Unconfirmed("the answer was lost")

    async def story(world):
        await world.create(3, partitions=1)
        await world.until_healthy()
        node, request = world.working()[0].node, Request("PUT", "", {"advertiser": "acme"}, {}, {}, body("1"), None)
        writing = _write_rates(node, asyncio.Lock(), WeakValueDictionary(), request)
        (outcome,) = await asyncio.gather(writing, return_exceptions=True)
        history = json.loads((await node.leaders.call(0, GetHistory(0, "acme", 0, False), Document)).first)["history"]
        assert [each["rates"]["cpc"] for each in history] == ["1", "2"][: 1 + has_rival]
        assert isinstance(outcome, Unconfirmed) if has_rival else outcome.status == 200

    with patch.object(Clerk, "set_rates", losing_the_first_answer):
        simulate(0, story)
