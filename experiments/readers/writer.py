"""The CPU time of one stream's message, sent by itself and in one pass: `python -m experiments.readers.writer`.

500 feeds get a message of 300 bytes, straight from their server, as the budgets' stream does. The two ways take
turns, each with cold caches. The clients don't read, so no reader is woken.
"""

import math
import ssl
import tempfile
import time
from functools import partial
from pathlib import Path
from statistics import median

from kestrel.cluster.config import TlsFiles
from kestrel.http import broadcast
from kestrel.http.messages import Feed, chunk_of
from kestrel.net.certificates import Certificates
from kestrel.times import uptime
from tests.gateway.conftest import Site
from tests.gateway.harness import running
from tests.gateway.test_broadcast import open_feed
from tests.launch.certificates import make_certificates

FEEDS, MESSAGE = 500, bytes(300)


def singly(feeds: list[Feed]) -> None:
    for feed in feeds:
        feed.send(MESSAGE, fresh_until=uptime() + 2.5)


def together(feeds: list[Feed]) -> None:
    for start in range(0, len(feeds), 200):
        some = feeds[start : start + 200]
        assert not broadcast.send_each(some, [chunk_of(MESSAGE)] * len(some), math.inf, uptime() + 2.5)


def timed(way, feeds: list[Feed], times: list[float]) -> None:
    bytearray(b"x") * (64 << 20)
    began = time.thread_time()
    way(feeds)
    times.append(1e6 * (time.thread_time() - began) / len(feeds))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        files = TlsFiles(**make_certificates(Path(folder)))
        for has_tls in True, False:
            site = Site(Certificates(files, "127.0.0.1").server_context() if has_tls else None)
            with running(site.api, server=site.server) as web:
                trust = ssl.create_default_context(cafile=files.ca) if has_tls else None
                clients = [open_feed(web, trust) for _ in range(FEEDS)]
                times = {singly: [], together: []}
                for way in 30 * [singly, together]:
                    web.do(partial(timed, way, site.feeds, times[way]))
                figures = {way.__name__: round(median(each), 1) for way, each in times.items()}
                print("TLS" if has_tls else "plain", len(clients), "feeds, µs:", figures)


if __name__ == "__main__":
    main()
