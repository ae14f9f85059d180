"""A name given as bytes is never saved as base64."""

import contextlib

from kestrel.client import AsyncClient
from kestrel.errors import Invalid
from tests.client.fake_gateway import FakeGateway, event


async def test_a_name_in_bytes_is_sent_as_text_or_refused():
    names = []
    async with (
        FakeGateway(lambda each, _: names.append(each["advertiser"]) or "saved") as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        with contextlib.suppress(Invalid):
            await client.send([event(1, b"acme")])
    assert names in ([], ["acme"]), f"it was sent as {names}"
