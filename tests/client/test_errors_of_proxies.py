"""Only a gateway can say that something is missing, in conflict or expired."""

import pytest

from kestrel.client.errors import error_for
from kestrel.errors import Conflict, Expired, KestrelError, NotFound
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import with_measured_fields


@pytest.mark.parametrize("kind", [NotFound, Conflict, Expired])
def test_a_bare_status_is_no_fact(kind):
    assert type(error_for(kind.status, b'{"type": "/problems/some"}', "gateway")) is kind
    assert type(error_for(kind.status, b'{"type": "about:blank", "title": "No backend"}', "proxy")) is KestrelError
    assert type(error_for(kind.status, b"<h1>No backend</h1>", "proxy")) is KestrelError


async def test_a_proxy_without_a_backend_does_not_pass_for_a_cluster_without_sums():
    class Proxy:
        gateways = ("proxy",)

        async def call(self, *_):
            raise error_for(404, b"404 page not found", "proxy")

    with pytest.raises(KestrelError, match="is it a Kestrel gateway"):
        await with_measured_fields(Mapping(drop_unmapped=True), Proxy(), 1.0)
