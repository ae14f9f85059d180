"""Polls over real sockets: repeated, conditional and compressed ones, and those whose token ends."""

import asyncio
import gzip
import json
import math
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kestrel import times
from kestrel.gateway.openapi import QUERY_NAMES
from kestrel.http.api import Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.server import Server
from kestrel.http.shared import Mover
from kestrel.http.sockets import SocketBatch
from kestrel.http.tokens import Kind, Tokens
from kestrel.keyring import Keyring
from kestrel.serving.known import KnownPolls
from kestrel.serving.rendered import Rendered
from kestrel.settings import MINUTE_MS
from tests.gateway.harness import Answer, Client, request
from tests.serving.site import Site, clicks, running_site
from tests.serving.world import START

POLL = f"/v1/counts?advertiser=a1&from={START * MINUTE_MS}&to={(START + 3) * MINUTE_MS}"


class Gateway:
    """A serving process's server, on the test's loop, and one client."""

    def __init__(self, site: Site) -> None:
        self.site, self.api, self.keyring = site, Api(), Keyring.of("first secret")
        self.api.tokens, self.api.query_names = Tokens(self.keyring), QUERY_NAMES
        self.token, self.server = self.api.tokens.mint(Kind.ADMIN), Server(self.api)
        site.reads.install(self.api)
        self.keyring.on_change(self.server.review_tokens)
        self.server.polls = KnownPolls(site.reads, SocketBatch(self.server))
        self.server.mover = Mover(lambda _: False, lambda *_: False, only_reads=True)

    async def get(self, target: str = POLL, **headers: Any) -> Answer:
        def call() -> Answer:
            answer = self.client.send(request("GET", target, token=self.token, **headers)).read_head()
            answer.body = self.client.input.read(int(answer.headers.get("content-length", 0)))
            return answer

        return await asyncio.to_thread(call)


@pytest.fixture
async def gateway(tmp_path: Path) -> AsyncIterator[Gateway]:
    with running_site(tmp_path) as site:
        gateway = Gateway(site)
        gateway.client = Client(await gateway.server.listener.listen("127.0.0.1", 0))
        site.spawn(gateway.server.run())
        yield gateway
        gateway.client.close()


async def test_a_repeated_poll_is_parsed_once_whatever_its_cursor(gateway: Gateway, monkeypatch: Any) -> None:
    resolve, parsed = gateway.api.resolve, []
    monkeypatch.setattr(gateway.api, "resolve", lambda *head: parsed.append(head) or resolve(*head))
    for sent in range(2, 6):
        gateway.site.send(f"e{sent}")
        assert clicks((await gateway.get(f"{POLL}&after={sent}")).json) == sent
    assert ((await gateway.get(f"{POLL}&after={10**15}")).status, len(parsed), gateway.server.tasks) == (503, 1, set())
    assert [(await gateway.get(Referer=f"x&after={after} y")).status for after in (1, 10**15)] == [200, 200]


async def test_a_poll_whose_range_has_moved_on_is_not_parsed_again_and_is_still_checked(
    gateway: Gateway, monkeypatch: Any
) -> None:
    resolve, parsed, clock = gateway.api.resolve, [], time.time
    monkeypatch.setattr(gateway.api, "resolve", lambda *head: parsed.append(head) or resolve(*head))
    for moved in range(4):
        monkeypatch.setattr(time, "time", lambda moved=moved: clock() + 60 * moved)
        start, end = times.format_minute(START + moved), (START + 2 * moved + 1) * MINUTE_MS
        windows = (await gateway.get(f"/v1/counts?advertiser=a1&from={quote(start)}&to={end}&after=1")).json["windows"]
        assert (windows[0]["start"], len(windows)) == (start, moved + 1)
    assert len(parsed) == 1
    start = START * MINUTE_MS
    for end, status in (start + 1, 422), (start - MINUTE_MS, 422), ("%ff", 400), (start + 200 * MINUTE_MS, 200):
        assert (await gateway.get(f"/v1/counts?advertiser=a1&from={start}&to={end}&after=1")).status == status
    for end in 1, 2:
        answer = await gateway.get(f"{POLL}&step=minute", Referer=f"x&from={start}&to={start + end * MINUTE_MS} y")
        assert len(answer.json["windows"]) == 3


async def test_unchanged_counts_cost_no_body_although_the_log_moves_on(gateway: Gateway) -> None:
    tag = (first := await gateway.get()).headers["etag"]
    gateway.site.send("elsewhere", "a2")
    again = await gateway.get(If_None_Match=f'"other", {tag}')
    assert (again.status, again.headers["etag"]) == (304, tag)
    assert int(again.headers["kestrel-cursor"]) == first.json["cursor"] + 1
    gateway.site.age_ms = lambda: 5000
    assert (await gateway.get(If_None_Match=tag)).json["stale"]
    gateway.site.age_ms = lambda: 0
    gateway.site.send("second")
    changed = await gateway.get(If_None_Match=tag)
    assert clicks(changed.json) == 2
    gateway.site.world.settle()
    assert (await gateway.get(If_None_Match=changed.headers["etag"])).json["windows"][0]["kind"] == "exact"


async def test_only_a_client_that_takes_gzip_gets_it(gateway: Gateway) -> None:
    gateway.site.send("wide", campaigns=50)
    for _ in range(2):
        gateway.site.send("elsewhere", "a2")
        plain, packed = await gateway.get(Accept_Encoding="gzip;q=0, br"), await gateway.get(Accept_Encoding="br, gzip")
        assert json.loads(gzip.decompress(packed.body))["windows"] == plain.json["windows"]
        assert (packed.headers["content-encoding"], 4 * len(packed.body) < len(plain.body)) == ("gzip", True)


TEXTS = st.lists(st.sampled_from([b"abc" * 5, b"{}", b"12345", b"x" * 3000]), max_size=8).map(b"".join)


@settings(derandomize=True, deadline=None)
@given(st.lists(TEXTS, min_size=1, max_size=5), st.lists(st.integers(0, 12345), min_size=1, max_size=4))
def test_compressed_parts_fit_any_later_version(parts: list[bytes], positions: list[int]) -> None:
    rendered = Rendered(b"#0".join(parts), b"#0", range(1), 0)
    for version in (b"#%d" % position for position in positions):
        assert gzip.decompress(rendered.gzip(b"[", version, b"]")) == b"[%b]" % version.join(parts)


async def test_a_repeated_poll_is_refused_the_moment_its_token_expires(gateway: Gateway, monkeypatch: Any) -> None:
    expiries = times.now_ms() + 10**6, times.now_ms() + 10**7
    tokens = [gateway.api.tokens.mint(Kind.ADMIN, expires=expires) for expires in expiries]
    for now_ms, statuses in (0, [200, 200]), (0, [200, 200]), (expiries[0], [401, 200]), (expiries[1], [401, 401]):
        monkeypatch.setattr(times, "now_ms", lambda now_ms=now_ms: now_ms)
        for gateway.token, status in zip(tokens, statuses, strict=True):
            assert (await gateway.get()).status == status


async def test_a_read_knows_how_long_it_waited_in_the_kernel(gateway: Gateway) -> None:
    async def waited(request: Request) -> Response:
        return json_response(request.waited_s)

    gateway.api.route("GET", "/v1/waited", waited)
    gateway.client.send(request("GET", "/v1/waited", token=gateway.token))
    time.sleep(0.2)
    assert 0.15 < (await asyncio.to_thread(gateway.client.read)).json < 60


async def test_a_stream_that_opens_while_its_secret_is_retired_is_refused(gateway: Gateway) -> None:
    async def confirm() -> None:
        gateway.keyring.replace(["second secret"])

    gateway.site.confirm = confirm
    assert (await gateway.get(f"/v1/counts/stream?advertiser=a1&from={START * MINUTE_MS}")).status == 401
    assert not gateway.server.streams


async def test_a_process_that_has_lost_touch_with_its_node_says_503_and_never_401(gateway: Gateway) -> None:
    assert [(await gateway.get()).status for _ in range(3)] == [200] * 3
    token, gateway.server.informed_until = gateway.token, time.monotonic()
    for gateway.token in token, "unknown":
        assert (await gateway.get()).status == 503
    gateway.token, gateway.server.informed_until = token, math.inf
    assert (await gateway.get()).status == 200
