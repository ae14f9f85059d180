"""The record has each write that reached a gateway."""

from aiohttp.test_utils import RawTestServer

from checks.history.gateways import Gateways
from checks.history.record import NO_ANSWER
from tests.client.test_lost_answers import LosesAnAnswer


async def test_a_write_whose_answer_is_lost_is_recorded_as_in_doubt():
    gateway, calls = LosesAnAnswer(), []
    async with RawTestServer(gateway.handle) as server:
        gateways = Gateways([str(server.make_url(""))], "t")
        async with gateways.session:
            await gateways.insist(calls, "PUT", "/v1/thing", {})
    assert gateway.writes == 2
    assert [call.status for call in calls] == [NO_ANSWER, 200]
