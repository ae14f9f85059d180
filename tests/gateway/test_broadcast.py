"""Messages for many feeds at once: through the relay, and straight to clients with and without TLS."""

import math
import random
import ssl
from functools import partial

import pytest

from kestrel import limits
from kestrel.cluster.config import TlsFiles
from kestrel.http import broadcast, relay
from kestrel.http.messages import chunk_of
from kestrel.net.certificates import Certificates
from kestrel.serving.render import fresh_for_s
from kestrel.times import uptime
from tests.gateway.conftest import Site
from tests.gateway.harness import request, running
from tests.gateway.test_relay import open_feeds, pair  # noqa: F401
from tests.gateway.test_relayed_ages import FORMS, STAMPED_AT, check
from tests.launch.certificates import make_certificates

# ruff: noqa: F811


@pytest.fixture(params=["relayed", "tls", "plain"])
def crowd(request, tmp_path, monkeypatch):
    """The server's loop, six clients, and their feeds."""
    monkeypatch.setattr(limits, "TRANSIT_S", 600)
    if request.param == "relayed":
        pair = request.getfixturevalue("pair")
        yield pair.web, *open_feeds(pair, 6)
        return
    files, has_tls = TlsFiles(**make_certificates(tmp_path)), request.param == "tls"
    site = Site(Certificates(files, "127.0.0.1").server_context() if has_tls else None)
    with running(site.api, server=site.server) as web:
        trust = ssl.create_default_context(cafile=files.ca) if has_tls else None
        yield web, [open_feed(web, trust) for _ in range(6)], site.feeds


def open_feed(web, trust):
    client = web.connect(trust).send(request("GET", "/v1/feed?advertiser=a"))
    assert client.read_head().status == 200 and client.read_chunk() == b"first"
    return client


def send_each(feeds, messages, left):
    left += (indexes := broadcast.send_each(feeds, [*map(chunk_of, messages)], math.inf, math.inf))
    for index in indexes:
        feeds[index].send(messages[index])


def test_short_messages_take_the_one_pass(crowd):
    (web, clients, feeds), left = crowd, []
    messages = [b"%d" % number for number in range(6)]
    web.do(partial(send_each, feeds, messages, left))
    assert ([client.read_chunk() for client in clients], left) == (messages, [])


def test_no_message_is_lost_or_overtaken_while_clients_do_not_read(crowd):
    (web, clients, feeds), draw, left = crowd, random.Random(1), []
    sent = {feed: [] for feed in feeds}

    def write():
        for _ in range(draw.choice([1, 1, 3])):
            some = [feed for feed in draw.sample(feeds, 5) if not feed.congested]
            messages = [draw.randbytes(draw.choice([1, 30_000, 30_000, 30_000, 50_000])) for _ in some]
            send_each(some, messages, left)
            for feed, message in zip(some, messages, strict=True):
                sent[feed].append(message)

    while not all(feed.congested for feed in feeds):
        web.do(write)
    web.do(partial(send_each, feeds, [b"last"] * 6, left))
    web.do(lambda: [feed.close() for feed in feeds])
    for client, messages in zip(clients, sent.values(), strict=True):
        assert list(iter(client.read_chunk, b"")) == [*messages, b"last"]


def test_a_closed_feed_gets_nothing(crowd):
    web, clients, feeds = crowd
    web.do(lambda: (feeds[0].close(), send_each(feeds, [b"x"] * 6, [])))
    assert [client.read_chunk() for client in clients] == [b""] + [b"x"] * 5


@pytest.mark.parametrize("crowd", ["tls", "plain"], indirect=True)
def test_a_message_whose_age_has_lapsed_is_left_to_its_sender(crowd):
    (web, clients, feeds), left = crowd, []
    web.do(lambda: left.extend(broadcast.send_each(feeds, [chunk_of(b"old")] * 6, uptime() - 1, uptime() + 100)))
    web.do(partial(send_each, feeds, [b"new"] * 6, []))
    assert (sorted(left), [client.read_chunk() for client in clients]) == ([*range(6)], [b"new"] * 6)


@pytest.mark.parametrize("waited_ms", [0, 200, 400, 2000])
def test_the_relay_raises_an_age_that_has_lapsed_there(pair, monkeypatch, waited_ms):
    ([client], feeds), body = open_feeds(pair, 1), FORMS["small"](260)
    monkeypatch.setattr(relay, "uptime", lambda: STAMPED_AT + waited_ms / 1000)
    times, left = (STAMPED_AT + limits.TRANSIT_S, STAMPED_AT + fresh_for_s(260)), []
    pair.web.do(lambda: left.extend(broadcast.send_each(feeds, [chunk_of(body)], *times)))
    check(body, client.read_chunk(), waited_ms)
    assert not left


@pytest.mark.parametrize(("left_s", "deadlines"), [(3, [2]), (1, [1]), (0.25, [])])
def test_the_relays_pass_takes_old_messages_too_and_ends_when_they_turn_stale(pair, monkeypatch, left_s, deadlines):
    def write_answers(links, contents, deadline, real=relay.write_answers):
        seen.extend(deadline - STAMPED_AT for _ in links)
        return real(links, contents, deadline)

    ([client], [feed]), seen = open_feeds(pair, 1), []
    monkeypatch.setattr(relay, "uptime", lambda: STAMPED_AT)
    monkeypatch.setattr(relay, "write_answers", write_answers)
    pair.web.do(lambda: feed.send(b"old", fresh_until=STAMPED_AT + left_s))
    assert (client.read_chunk(), seen) == (b"old", deadlines)
