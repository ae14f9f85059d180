"""A name given as bytes is saved as base64."""

import contextlib

from kestrel.client import AsyncClient
from kestrel.errors import Invalid
from tests.client.fake_gateway import FakeGateway, event
from tests.known_bugs.expecting import known_bug, require


@known_bug("the encoder writes bytes as base64")
async def test_a_name_in_bytes_is_sent_as_text_or_refused():
    names = []
    async with (
        FakeGateway(lambda each, _: names.append(each["advertiser"]) or "saved") as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        with contextlib.suppress(Invalid):
            await client.send([event(1, b"acme")])
    require(names in ([], ["acme"]), f"it was sent as {names}")
