"""Open-loop ingest load that costs little to make, for overloading gateways on loopback. It never resends.

python experiments/gateway/load.py --dir DIR --rate 12000 --seconds 10
"""

import argparse
import asyncio
import json
import random
import re
import resource
import time
from collections import Counter, defaultdict, deque
from pathlib import Path

import httptools
import numpy as np
import psutil
import uvloop

from kestrel.bench.events import EventSource, Shape
from kestrel.times import now_ms

_MARK = b"#" * 12
_TIME = 1_799_000_000_000


class Tally:
    def __init__(self) -> None:
        self.waits: dict[int, list[float]] = defaultdict(list)
        self.saved = self.unsent = 0

    def line(self, seconds: float) -> str:
        parts = [f"saved {self.saved / seconds:,.0f}/s"]
        for status, waits in sorted(self.waits.items()):
            p50, p99 = np.percentile(waits, [50, 99]) * 1000
            parts.append(f"{status}: {len(waits) / seconds:,.0f}/s p50 {p50:.1f} p99 {p99:.0f} ms")
        return " | ".join(parts + ([f"unsent {self.unsent / seconds:,.0f}/s"] if self.unsent else []))


class Line(asyncio.Protocol):
    tally = Tally()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport, self.sent, self.body = transport, deque(), bytearray()
        self.on_body = self.body.extend
        self.parser = httptools.HttpResponseParser(self)

    def on_message_complete(self) -> None:
        self.tally.waits[self.parser.get_status_code()].append(time.monotonic() - self.sent.popleft())
        if self.body.startswith(b'{"saved":'):
            self.tally.saved += int(self.body[9 : self.body.index(b",")])
        self.body.clear()

    def data_received(self, data: bytes) -> None:
        self.parser.feed_data(data)


def templates(token: str, events: int) -> list[bytes]:
    """Whole requests in which every id starts with a mark, so that one replacement makes them all new."""
    source, requests = EventSource(Shape(), seed=1), []
    for _ in range(max(2, 20_000 // events)):
        body = bytes(source.render(source.draw(np.full(events, _TIME))).body())
        body = re.sub(rb'("id": ?").{12}', rb"\1" + _MARK, body)
        head = f"POST /v1/events HTTP/1.1\r\nHost: load\r\nUser-Agent: load\r\nAuthorization: Bearer {token}\r\n"
        head += f"Content-Type: application/x-ndjson\r\nContent-Length: {len(body)}\r\n\r\n"
        requests.append(head.encode() + body)
    return requests


async def main(args: argparse.Namespace) -> None:
    cluster = json.loads((args.dir / "cluster.json").read_text())
    ports = [int(url.rpartition(":")[2]) for url in cluster["gateways"][: args.gateways]]
    nodes = [psutil.Process(node["pid"]) for node in cluster["nodes"]]
    loop, blank = asyncio.get_running_loop(), templates(cluster["admin_token"], args.events)
    lines = [
        (await loop.create_connection(Line, "127.0.0.1", ports[n % len(ports)]))[1] for n in range(args.connections)
    ]
    serial = random.getrandbits(44)
    for rate in args.rate:
        pieces = [request.replace(b"%d" % _TIME, b"%d" % now_ms()).split(_MARK) for request in blank]
        Line.tally, sent, began = Tally(), 0, time.monotonic()
        before = Counter({node: sum(node.cpu_times()[:2]) for node in nodes if node.is_running()})
        while (now := time.monotonic()) < began + args.seconds:
            for _ in range(min(500, int((now - began) * rate) - sent)):
                line = lines[serial % len(lines)]
                if len(line.sent) < args.depth and not line.transport.is_closing():
                    line.sent.append(began + (sent + 1) / rate)
                    line.transport.write((b"%012x" % serial).join(pieces[serial % len(pieces)]))
                else:
                    Line.tally.unsent += 1
                sent, serial = sent + 1, serial + 1
            await asyncio.sleep(0.001)
        alive = [node for node in before if node.is_running()]
        cores = sum(sum(node.cpu_times()[:2]) - before[node] for node in alive) / args.seconds
        memory = max(node.memory_info().rss for node in alive) >> 20
        print(
            f"offered {sent / args.seconds:,.0f}/s | {cores:.2f} cores, {memory} MB | {Line.tally.line(args.seconds)}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--rate", type=float, nargs="+", required=True, help="requests a second, for each phase")
    parser.add_argument("--seconds", type=float, default=5, help="of each phase")
    parser.add_argument("--connections", type=int, default=3000)
    parser.add_argument("--events", type=int, default=33, help="in a request")
    parser.add_argument("--depth", type=int, default=32, help="unanswered requests on a connection")
    parser.add_argument("--gateways", type=int, help="use only the first few")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    uvloop.run(main(parser.parse_args()))
