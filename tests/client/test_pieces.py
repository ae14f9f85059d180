"""A sender's retries go in pieces while they outlast a gateway's wait."""

import pytest

from kestrel.client import AsyncClient
from kestrel.client.delivery import Parcel, encode_event
from kestrel.client.pieces import PieceSize
from tests.client.fake_gateway import FakeGateway, event


@pytest.mark.parametrize("on_disk", [False, True])
@pytest.mark.parametrize("proxys_limit", [25, 1000])
async def test_a_backlog_that_always_outlasts_the_gateways_wait_drains(tmp_path, on_disk, proxys_limit):
    def verdict(each, _):
        if len(gateway.requests[-1]) > 10:
            return "unconfirmed"
        return {"e30": "rejected", "e35": "pending"}.get(each["id"], "saved")

    rejected = []
    async with FakeGateway(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.most_events, gateway.receipt_problems = proxys_limit, [409]
        sender = client.sender(on_rejected=rejected.append, **({"queue_dir": tmp_path} if on_disk else {}))
        assert all(sender.offer(event(number, f"a{number % 2}")) for number in range(40))
        try:
            await sender.flush(saved=True)
        finally:
            await sender.close(0)
    assert (sender.stats.saved, [each.event for each in rejected]) == (39, [encode_event(event(30, "a0"))])
    assert sorted(gateway.written) == sorted(f"e{n}" for n in [*range(30), *range(31, 40), 35]), "e35 lost its receipt"


@pytest.mark.parametrize("of_dead", ["refused", "unconfirmed"])
async def test_the_smallest_pieces_pass_a_dead_partition_in_one_try_and_grow(of_dead):
    size = PieceSize()
    size.most = 1
    events = [encode_event(event(number, "up" if number >= 100 else f"down{number % 5}")) for number in range(1100)]
    async with (
        FakeGateway(lambda each, _: "saved" if each["advertiser"] == "up" else of_dead) as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        gateway.retry_after = "3"
        await (parcel := Parcel.of(events)).attempt_in_pieces(size, client.transport)
    assert gateway.written == [f"e{number}" for number in range(100, 1100)]
    assert (parcel.unsent(), bool(parcel.obstacle), parcel.retry_after) == (events[:100], True, 3)
    assert len(gateway.requests) < 25


def test_neither_one_timeout_nor_refusals_shrink_a_piece_and_joint_timeouts_halve_it_once():
    size = PieceSize()
    for timed_out in True, False, False:
        size.note(1000, 1000, timed_out)
    assert size.most > 1000
    for _ in range(4):
        size.note(1000, 1000, True)
    assert size.most == 500
