"""What one message to a stream costs its writer, by how it is written: `python experiments/stream_writes.py`.

Each way writes 1.1 KB to 330 loopback sockets after a pause, as an update does. Four processes read. With `--lazy` they
poll now and then, so no write has to wake one. `journal/cost-of-readers.md` has the results.
"""

import asyncio
import multiprocessing
import os
import select
import socket
import statistics
import sys
import time
from collections import defaultdict

import uvloop

from kestrel.http import _sockets

SOCKETS, READERS, ROUNDS = 330, 4, 25
READING_S, RENDERING_S = 15e-6, 8e-6
CONTROLS = b"bbr", b"reno"


def spin(seconds: float) -> None:
    until = time.perf_counter() + seconds
    while time.perf_counter() < until:
        pass


def read(port: int, count: int) -> None:
    poller, clients = select.epoll(), {}
    for _ in range(count):
        client = socket.create_connection(("127.0.0.1", port))
        clients[client.fileno()] = client
        poller.register(client, select.EPOLLIN)
        time.sleep(0.001)  # So that the readers' sockets alternate.
    while True:
        time.sleep(0.03 if "--lazy" in sys.argv else 0)
        for descriptor, _ in poller.poll(0 if "--lazy" in sys.argv else None):
            if not clients[descriptor].recv(65536):
                return
            spin(READING_S)


def write(way: str, sockets: list[tuple[asyncio.Transport, _sockets.Socket]]) -> float:
    """Microseconds for each message."""
    messages = [b"%1100d" % number for number in range(len(sockets))]
    began = time.thread_time()
    if way == "one native pass":
        _sockets.write_answers([native for _, native in sockets], messages)
    else:
        for (transport, native), message in zip(sockets, messages, strict=True):
            if way == "between renderings":
                spin(RENDERING_S)
                began += RENDERING_S
            os.write(native.descriptor, message) if way == "os.write" else transport.write(message)
    return (time.thread_time() - began) / len(sockets) * 1e6


async def measure(listener: socket.socket, count: int) -> None:
    groups, costs = defaultdict(list), defaultdict(list)
    for number in range(count):
        client, native, control = listener.accept()[0], _sockets.Socket(), CONTROLS[number % len(CONTROLS)]
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control)
        native.descriptor = client.fileno()
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(asyncio.Protocol, client)
        groups[control].append((transport, native))
    for _ in range(ROUNDS):
        for way in "between renderings", "back to back", "os.write", "one native pass":
            for control, sockets in groups.items():
                await asyncio.sleep(0.075)
                costs[way, control].append(write(way, sockets))
    for (way, control), each in costs.items():
        print(f"{way:20}{control.decode():6}{statistics.median(each):6.1f} µs")


def main() -> None:
    each = SOCKETS * len(CONTROLS) // READERS
    with socket.create_server(("127.0.0.1", 0), backlog=4096) as listener:
        for _ in range(READERS):
            multiprocessing.Process(target=read, args=(listener.getsockname()[1], each), daemon=True).start()
        uvloop.run(measure(listener, each * READERS))


if __name__ == "__main__":
    main()
