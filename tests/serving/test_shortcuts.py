"""The same bytes get the same answers from the shortcut for known polls as from the parser, however they arrive."""

import asyncio
import random
import socket
import time
from pathlib import Path
from typing import Any

import pytest

from kestrel.http.tokens import Kind
from kestrel.settings import MINUTE_MS
from tests.gateway.harness import Client, request
from tests.serving.site import running_site
from tests.serving.test_known_polls import Gateway
from tests.serving.world import START


def some_requests(chance: random.Random, tokens: dict[str, str]) -> list[tuple[bytes, bytes]]:
    """Heads and bodies. Few are distinct, so that most are repeats."""

    def poll(advertiser: str, **more: Any) -> bytes:
        target = f"/v1/counts?from={START * MINUTE_MS}&to={(START + chance.choice((1, 2))) * MINUTE_MS}"
        return request("GET", target + chance.choice(("", "&after=1", "&after=x")), token=tokens[advertiser], **more)

    def one() -> tuple[bytes, bytes]:
        advertiser, body = chance.choice([*tokens]), chance.choice((b"{}", b"\r\n\r\n", poll("a1")))
        kept_open = poll(advertiser, Connection="keep-alive")
        return chance.choice(
            [
                (poll(advertiser), b""),
                (poll(advertiser, Content_Length=0), b""),
                (poll(advertiser, Content_Length=len(body)), body),
                (poll(advertiser, Transfer_Encoding="chunked"), b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)),
                (poll(advertiser, Transfer_Encoding="chunked"), b"0\r\n\r\n"),
                (poll(advertiser, Upgrade="h2c", Connection="upgrade", Content_Length=len(body)), body),
                (kept_open.replace(b"HTTP/1.1", b"HTTP/1.0"), b""),
                (b"\r\n" + poll(advertiser), b""),
            ]
        )

    return chance.choices([one() for _ in range(3)], k=8)


def converse(port: int, requests: list[tuple[bytes, bytes]], pauses: list[bool]) -> list[Any]:
    """Goes on with a new connection where the server closes one. A pause lets the server take what has been sent."""
    answers: list[Any] = []
    while rest := requests[len(answers) :]:
        client = Client(port)
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for piece, pause in zip((piece for each in rest for piece in each), pauses, strict=False):
            client.send(piece)
            time.sleep(0.02 * (pause and bool(piece)))
        for _ in rest:
            answer = client.read()
            answers.append((answer.status, *map(answer.json.get, ("advertiser", "windows", "detail"))))
            if answer.headers["connection"] == "close":
                break
        client.close()
    return answers


@pytest.mark.parametrize("in_node", [True, False])
@pytest.mark.parametrize("seed", range(12))
async def test_known_polls_are_answered_as_the_parser_would(tmp_path: Path, seed: int, in_node: bool) -> None:
    with running_site(tmp_path) as site:
        gateway, chance = Gateway(site), random.Random(seed)
        server, polls = gateway.server, gateway.server.polls
        server.mover = None if in_node else server.mover
        port = await server.listener.listen("127.0.0.1", 0)
        site.spawn(server.run())
        requests = some_requests(
            chance, {name: gateway.api.tokens.mint(Kind.ADVERTISER, name) for name in ("a1", "a2")}
        )
        server.polls = None
        expected = await asyncio.to_thread(converse, port, requests, [False] * 16)
        server.polls = polls
        for pauses in [True] * 16, [chance.random() < 0.5 for _ in range(16)]:
            assert await asyncio.to_thread(converse, port, requests, pauses) == expected
