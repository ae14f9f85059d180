import asyncio
import json
import socket
import ssl
import subprocess
import sys
import time
from contextlib import aclosing

import pytest

from kestrel.client import Access, AsyncClient, Denied, Undelivered
from kestrel.client.backoff import FIRST_S, LONGEST_S, Backoff
from kestrel.client.delivery import Parcel, encode_event
from kestrel.client.gateways import FIRST_REST_S, Gateways
from kestrel.client.transport import Request
from kestrel.errors import Conflict, Invalid, Unavailable
from tests.client.fake_gateway import FakeGateway, event


@pytest.fixture
def nobody():
    """An address that refuses connections."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{held.getsockname()[1]}"


async def test_only_refused_and_unconfirmed_events_are_sent_again():
    script = {"e1": ["refused", "refused", "saved"], "e2": ["unconfirmed", "rejected"], "e3": ["refused", "pending"]}
    async with (
        FakeGateway(lambda e, n: script.get(e["id"], ["saved"])[n]) as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        delivery = await client.send(map(event, range(5)))
        await client.wait_saved(delivery)
    assert gateway.seen == {"e0": 1, "e1": 3, "e2": 2, "e3": 2, "e4": 1}
    assert (delivery.saved, delivery.pending) == (3, 1)
    assert [(each.index, json.loads(each.event), each.reason) for each in delivery.rejected] == [
        (2, event(2), "no good")
    ]


async def test_retry_after_is_respected():
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.problems, gateway.retry_after = [429], "1"
        assert (await client.send([event(1)])).saved == 1
    assert gateway.request_times[1] - gateway.request_times[0] >= 1


def test_backoff_grows_to_a_limit_and_is_jittered():
    backoff = Backoff()
    delays = [backoff.next_delay() for _ in range(30)]
    assert delays[0] < 0.1 < LONGEST_S / 2 <= min(delays[10:]) < max(delays) <= LONGEST_S


async def test_a_dead_gateway_is_passed_over(nobody):
    async with FakeGateway() as gateway, AsyncClient([nobody, gateway.url], "t") as client:
        for number in range(6):
            assert (await client.send([event(number)])).saved == 1


async def test_a_wrong_address_fails_without_waiting_for_the_timeout(nobody):
    async with AsyncClient(nobody, "t", timeout=3600) as client:
        with pytest.raises(Undelivered, match="can't connect") as caught:
            await client.send([event(1)])
    assert [json.loads(each) for each in caught.value.events] == [event(1)]


async def test_a_dead_gateway_does_not_hide_that_another_one_answered(nobody):
    async with FakeGateway() as gateway, AsyncClient([nobody, gateway.url], "t") as client:
        gateway.problems = [503]
        request = Request("POST", "/v1/events", body=encode_event(event(1)))
        client.transport.gateways.prefer(gateway.url)
        assert (await client.transport.exchange(request, repeatable=False)).status == 503
        client.transport.gateways.prefer(nobody)
        with pytest.raises(Unavailable, match=f"can't connect to {nobody}; {gateway.url} answered.*kestrel status"):
            await client.transport.exchange(request, repeatable=False)


async def test_a_timeout_hands_back_exactly_what_is_unconfirmed():
    async with (
        FakeGateway(lambda e, _: "refused" if e["id"] == "e1" else "saved") as gateway,
        AsyncClient(gateway.url, "t", timeout=0.3) as client,
    ):
        with pytest.raises(Undelivered) as caught:
            await client.send(map(event, range(3)))
    assert [json.loads(each) for each in caught.value.events] == [event(1)]


async def test_a_body_that_is_too_large_is_split():
    async with (
        FakeGateway(lambda e, n: "rejected" if e["id"] == "e7" else "saved" if n else "refused") as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        gateway.most_events = 3
        delivery = await client.send(map(event, range(10)))
    assert (delivery.saved, [each.index for each in delivery.rejected]) == (9, [7])
    assert len(gateway.written) == len(set(gateway.written))


@pytest.mark.parametrize("outcome", ["refused", "unconfirmed"])
async def test_a_split_body_is_answered_once_its_halves_are(outcome):
    async with (
        FakeGateway(lambda e, _: outcome if e["id"] in ("e2", "e7") else "saved") as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        gateway.most_events, parcel = 3, Parcel.of([encode_event(event(number)) for number in range(10)])
        await parcel.attempt(client.transport)
    assert (parcel.answered, parcel.indexes, parcel.in_doubt) == (True, [2, 7], outcome == "unconfirmed")


async def test_a_wrong_token_is_not_retried():
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.problems = [401]
        with pytest.raises(Denied, match="problem 401"):
            await client.send([event(1)])


async def test_waiting_for_a_receipt_times_out():
    async with FakeGateway(lambda *_: "pending") as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.receipts_due = False
        with pytest.raises(Unavailable, match="1 events are durable but not counted"):
            await client.wait_saved(await client.send([event(1)]), timeout=0.2)


async def test_a_stream_resumes_from_its_cursor_and_marks_the_gap_stale():
    windows = [{"start": (as_of := "2027-01-01T00:00:00Z")}]

    def message(cursor):
        return b"id: %d\ndata: %b\n\n" % (
            cursor,
            json.dumps({"cursor": cursor, "stale": False, "as_of": as_of, "windows": windows}).encode(),
        )

    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.streams = [
            [message(5)[:20], message(5)[20:], message(6)[:25]],
            [
                message(7),
                b'event: error\ndata: {"status": 503, "detail": "restored", '
                b'"type": "/problems/cursor-ahead-of-the-log"}\n\n',
            ],
        ]
        seen = []
        with pytest.raises(Conflict, match="restored"):
            async with aclosing(client.reader("a1").stream()) as stream:
                async for each in stream:
                    seen.append((each["cursor"], each["stale"], each["windows"]))
    assert seen == [(5, False, windows), (5, True, []), (7, False, windows)]
    assert gateway.stream_cursors == [None, "5"]


async def test_tls_trusts_only_the_named_authority(tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    await asyncio.to_thread(
        subprocess.run, [*command.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True
    )
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(certificate, key)
    async with FakeGateway(tls=tls) as gateway:
        async with AsyncClient(gateway.url, "t", ca_file=certificate) as client:
            assert (await client.send([event(1)])).saved == 1
        async with AsyncClient(gateway.url, "t") as client:
            with pytest.raises(Undelivered, match="KESTREL_CA_FILE"):
                await client.send([event(2)])


@pytest.mark.parametrize(
    ("url", "token"), [("localhost:7400", "t"), ("http://h:x", "t"), ("", "t"), ("http://h", "a\nb")]
)
def test_bad_addresses_and_tokens_are_named(url, token):
    with pytest.raises(Invalid):
        Access.of(url, token)


def test_importing_starts_and_loads_nothing():
    script = """
import sys, threading, kestrel.client
kestrel.client.Client("http://127.0.0.1:1", "t")
assert threading.active_count() == 1
assert not {"aiohttp", "numpy", "pyarrow", "rich"} & sys.modules.keys()
"""
    subprocess.run([sys.executable, "-c", script], check=True)


async def test_a_stream_leaves_a_gateway_that_stays_stale(monkeypatch):
    monkeypatch.setattr("kestrel.client.reader.STALE_GATEWAY_S", 0.05)
    async with FakeGateway() as one, FakeGateway() as other, AsyncClient([one.url, other.url], "t") as client:
        stale, fresh = (b'data: {"cursor": 1, "stale": %b, "windows": []}\n\n' % flag for flag in (b"true", b"false"))
        one.streams = other.streams = [[stale] * 100_000, [fresh]]
        async with asyncio.timeout(60), aclosing(client.reader("a1").stream()) as stream:
            while (await anext(stream))["stale"]:
                pass
    assert len(one.stream_cursors) == len(other.stream_cursors) == 1


def test_one_incident_doubles_a_gateways_rest_once(monkeypatch):
    now = 100.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    gateways = Gateways(["slow"])
    for rest in FIRST_REST_S, 2 * FIRST_REST_S:
        sent_at, now = now, now + 0.1
        for _ in range(10):
            gateways.answered("slow", sent_at, avoid=True)
            gateways.failed("slow", sent_at)
        gateways.answered("slow", sent_at)
        now += rest - 0.01
        assert not gateways.any_ready
        now += 0.02
        assert gateways.any_ready


def test_requests_that_fail_together_double_the_backoff_once():
    backoff, sent_at = Backoff(), time.monotonic() - 1
    assert max(backoff.next_delay(0, sent_at) for _ in range(10)) <= FIRST_S
    assert FIRST_S <= backoff.next_delay(0, time.monotonic()) <= 2 * FIRST_S


async def test_a_body_that_always_outlasts_the_gateways_wait_goes_in_pieces_and_in_order():
    def verdict(each, _):
        return "unconfirmed" if len(gateway.requests[-1]) > 10 else "rejected" if each["id"] == "e30" else "saved"

    async with FakeGateway(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        delivery = await client.send(map(event, range(40)))
    assert (delivery.saved, [each.index for each in delivery.rejected]) == (39, [30])
    assert [name for body in gateway.requests if len(body) <= 10 for name in body] == [f"e{n}" for n in range(40)]


@pytest.mark.parametrize("of_dead", ["refused", "unconfirmed"])
async def test_a_dead_partitions_events_do_not_fill_every_piece(of_dead):
    def verdict(each, _):
        return "unconfirmed" if len(gateway.requests) <= 3 else of_dead if int(each["id"][1:]) < 20 else "saved"

    async def pause(*_):
        return len(gateway.requests) < 10

    async with FakeGateway(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        client.transport.pause = pause
        with pytest.raises(Undelivered) as raised:
            await client.send(map(event, range(40)))
    assert len(raised.value.events) == 20
