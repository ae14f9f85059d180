"""A name given as bytes is never saved as base64."""

import contextlib
import json

from kestrel.client import AsyncClient
from kestrel.client.delivery import encode_event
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


def test_text_in_bytes_reaches_its_sum_or_view():
    given = event(1) | {"price": b"1.50", "city": bytearray("Köln".encode()), "blob": b"\xff"}
    assert json.loads(encode_event(given)) == event(1) | {"price": "1.50", "city": "Köln", "blob": "/w=="}
    assert given["price"] == b"1.50"
