"""When the budgets' stream sends a heartbeat."""

from types import SimpleNamespace

from kestrel.billing.spend import stream
from kestrel.billing.spend.messages import State
from kestrel.http.messages import Feed
from tests.serving.site import Reader


async def test_a_change_stands_for_a_heartbeat_of_those_who_get_it(monkeypatch):
    clock, hub = SimpleNamespace(now=100.0), stream.Hub(None)
    monkeypatch.setattr(stream, "uptime", lambda: clock.now)
    hub._partitions, readers = [stream._Followed()], {None: Reader(), "other": Reader()}
    for advertiser, reader in readers.items():
        (feed := Feed()).attach(reader)
        hub._feeds[feed] = advertiser

    async def after(seconds, is_beat):
        clock.now += seconds
        await hub._send(is_beat)
        return [len(reader.messages()) for reader in readers.values()]

    assert await after(0, True) == [1, 1]
    hub._changes["a", None] = State("a", None, "spent")
    assert await after(0.5, False) == [2, 1]
    assert await after(0.3, True) == [2, 2]
    assert await after(0.5, False) == [3, 2]
