"""Seeded damage to valid requests. KESTREL_FUZZ_CASES sets how many; the default takes a few seconds."""

import contextlib
import gzip
import logging
import os
import random
import socket

from tests.gateway.harness import Client, eventually, request

SAMPLES = [
    request("POST", "/v1/direct", b"one"),
    request("POST", "/v1/direct", b"two") * 3,
    request("POST", "/v1/echo", gzip.compress(b"zipped" * 50, mtime=0), Content_Encoding="gzip"),
    request("POST", "/v1/direct", Transfer_Encoding="chunked") + b"3\r\nabc\r\n0\r\nA: b\r\n\r\n",
    request("POST", "/v1/echo", b"body", Expect="100-continue"),
    request("POST", "/v1/direct", b"body", Connection="Upgrade", Upgrade="h2c"),
    request("GET", "/v1/of/a%20b?advertiser=c&x=%41"),
    request("HEAD", "http://test/open", token=None),
    request("GET", "/v1/feed?advertiser=a"),
    request("GET", "/v1/download", Connection="close"),
    request("POST", "/v1/direct", b"no token", token=None),
]
WORDS = [b"\r\n", b"\0", b"\xff", b"%", b" ", b"\t", b":", b"0" * 5000, b"9" * 30, b"-1", b"HTTP/1.0", b"CONNECT "]
WORDS += [b"\r\n" + line for line in (b"content-length: 2", b"Transfer-Encoding: chunked", b"Expect: 100-continue")]


def damaged(rng: random.Random) -> bytes:
    data = bytearray(b"".join(rng.choices(SAMPLES, k=rng.randint(1, 4))))
    for _ in range(rng.randint(0, 3)):
        start, source = rng.randrange(len(data)), rng.randrange(len(data))
        patch = rng.choice([rng.randbytes(1), rng.choice(WORDS), data[source : source + rng.randint(1, 40)]])
        data[start : start + rng.choice([0, 1, rng.randint(1, 30)])] = patch
    return bytes(data)


def test_no_input_breaks_the_server_or_leaks(web, site, caplog):
    for seed in range(int(os.environ.get("KESTREL_FUZZ_CASES", 3000))):
        rng = random.Random(seed)
        data = damaged(rng)
        cut = rng.randrange(len(data))
        with contextlib.closing(Client(web.port)) as client, contextlib.suppress(ConnectionError):
            client.send(data[:cut])
            web.do(lambda: None)
            client.send(data[cut:])
            if rng.random() < 0.8:
                with contextlib.suppress(OSError):
                    client.socket.shutdown(socket.SHUT_WR)
                output = client.input.read()
                assert output[:9] in (b"", b"HTTP/1.1 ") and b"HTTP/1.1 500" not in output, seed
        assert not [record for record in caplog.records if record.levelno >= logging.ERROR], seed
    server = web.server
    eventually(lambda: not (server.connections or server.tasks or server.streams or server.incoming_bytes))
    assert all(feed.closed for feed in site.feeds)
