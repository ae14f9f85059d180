"""Bug 2243: behind a proxy that does not pass `/v1/marks`, a sender warns but resends nothing after a loss."""

from tests.client.test_resending import client, deliver, gateway, ids  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("without a check, a sender can't tell a loss from a takeover")
async def test_lost_events_are_sent_again(gateway, client, monkeypatch):  # noqa: F811
    call = client.transport.call

    async def to_nowhere(request, timeout):
        request.path = "/v1/unknown"
        return await call(request, timeout)

    monkeypatch.setattr(client.transport, "call", to_nowhere)
    async with client.sender() as sender:
        await deliver(sender, range(20))
        gateway.restore(0)
        await deliver(sender, [20])
    require({*gateway.written} == ids(21), f"the cluster has {len(gateway.written)} of 21 acknowledged events")
