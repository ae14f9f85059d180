"""A consumer or a pipe keeps the fields that a restored cluster no longer names."""

import json
from types import SimpleNamespace

import pytest

from kestrel.errors import NotFound
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import fitted, with_measured_fields
from kestrel.loading.messages import to_events
from tests.cluster import event


class Gateway:
    gateways = ("gateway",)

    def __init__(self, release, sums, views):
        epoch = {"state": "active", "sums": sums, "views": {"view": views}}
        self._answers = {"/v1/types": {}, "/v1/epochs": {"epochs": [epoch]}}
        if release != "0.5.0":
            fields = [{"field": field, "types": [kind]} for kind, field in sums.items()]
            self._answers["/v1/measured-fields"] = {"sums": fields, "views": views}

    async def call(self, request, _):
        if request.path not in self._answers:
            raise NotFound(request.path)
        return SimpleNamespace(json=lambda: self._answers[request.path])


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
async def test_a_field_is_never_forgotten(release):
    mapping = Mapping(drop_unmapped=True)
    for sums, views in ({"impression": "price"}, ["country"]), ({}, []):
        mapping = await with_measured_fields(mapping, Gateway(release, sums, views), 1.0)
    whole = event("e", price=2, country="DE")
    (sent,) = to_events([json.dumps(whole | {"junk": 1}).encode()], mapping, []).json.to_pylist()
    assert json.loads(sent) == whole

    mapping = await with_measured_fields(mapping, Gateway(release, {"click": "price"}, ["device"]), 1.0)
    assert (mapping.summed, mapping.viewed) == ({"price": ("click", "impression")}, ("country", "device"))


async def test_a_sum_that_is_gone_rejects_no_row():
    lines = [json.dumps(event(price, price=price)).encode() for price in ("2,50", "free")]
    mapping = Mapping()
    for kinds, rejected in (["impression"], [1]), ([], []), (["impression", "click"], [1]), (["click"], []):
        sums = dict.fromkeys(kinds, "price")
        mapping = await with_measured_fields(mapping, Gateway("0.6.0", sums, []), 1.0)
        events, reasons = fitted(to_events(lines, Mapping(), []), mapping, {})
        assert [*reasons] == rejected
        assert [json.loads(each)["price"] for each in events.json.to_pylist()] == ["2.50", "free"]
