"""A serving process that has no time refuses a heavy reader before the handler, and never too late."""

import pytest

from kestrel.http import arrivals, connection
from kestrel.serving.known import reader_of
from tests.gateway.test_relay import pair  # noqa: F401


@pytest.mark.parametrize(("last_refusal_s", "status"), [(60, 429), (0, 200)])
def test_only_the_heavy_advertiser_of_a_token_is_refused(pair, monkeypatch, last_refusal_s, status):  # noqa: F811
    def refuse(take, *_):
        pair.web.loop.call_soon(take, True)

    monkeypatch.setattr(arrivals, "_HALVING_S", 600)
    monkeypatch.setattr(connection, "_LAST_REFUSAL_S", last_refusal_s)
    monkeypatch.setattr(pair.serving.server.arrivals, "add_newcomer", refuse)
    pair.serving.server.reader_of, client = reader_of, pair.connect()
    statuses = [client.call("GET", "/v1/mine?advertiser=heavy").status for _ in range(40)]
    assert statuses == [200] * 32 + [status] * 8
    assert client.call("GET", "/v1/mine?advertiser=light").status == 200


def test_a_first_read_is_as_old_as_the_kernel_says(pair, monkeypatch):  # noqa: F811
    async def age(request):
        return connection.Response(b"%d" % request.waited_s)

    pair.serving.api.route("GET", "/v1/age", age)
    monkeypatch.setattr("kestrel.http.sockets.waited_s", lambda _: 100.0)
    assert int(pair.connect().call("GET", "/v1/age").body) >= 100
