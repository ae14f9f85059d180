"""Times the bare work under the ledger's floors, with none of Kestrel's code: `python -m benchmarks.floors`.

Each line is CPU time for one standard event, at 400,000 a second on six nodes.
"""

import os
import socket
import tempfile
import time
from collections.abc import Callable

import lz4.block
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.json
import pyarrow.parquet as pq
import xxhash

from kestrel.bench.events import EventSource, Shape

RATE = 400_000
LOGGED_BYTES, ARCHIVED_BYTES = 90, 36
TURNS_PER_S = 40
FRAMES_IN_TURN = 6 * 5 * 4
"""Each node has for each other: submissions, appends, their acknowledgements, and answers."""


def cost(work: Callable[[], object], events: float, times: int = 20) -> float:
    """The least of five tries, in ns."""
    tries = []
    for _ in range(5):
        began = time.process_time()
        for _ in range(times):
            work()
        tries.append(time.process_time() - began)
    return 1e9 * min(tries) / times / events


def sending(size: int, events: float) -> float:
    """Both ends of a loopback connection, with no wake-up."""
    data = bytearray(size)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as near:
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        with server.accept()[0] as far:
            return cost(lambda: (near.sendall(data), far.recv_into(data, size, socket.MSG_WAITALL)), events, 2000)


def syncing(size: int, events: float) -> float:
    data = os.urandom(size)
    with tempfile.TemporaryFile(buffering=0, dir=".") as file:
        return cost(lambda: (xxhash.xxh3_64(data), file.write(data), os.fdatasync(file.fileno())), events)


def main() -> None:
    pa.set_cpu_count(1)
    source, count = EventSource(Shape(), 1), 200_000
    events = source.draw(np.full(count, int(time.time() * 1000)))
    lines = bytes(source.render(events).body(0, count))
    table = pyarrow.json.read_json(pa.BufferReader(lines))
    skip, batch = msgspec.json.Decoder(msgspec.Raw).decode_lines, lines[: len(lines) // count * 300]
    seen, slots = np.ones(2**23, np.uint64), np.random.default_rng(1).integers(0, 2**23, (100, count // 10))
    cells, turns = np.ones(120_000 * 4, np.int64), iter(slots)
    in_turn = RATE / TURNS_PER_S

    def archive() -> None:
        pq.write_table(table, pa.BufferOutputStream(), compression="zstd", use_dictionary=["user_agent", "publisher"])

    floors = {
        "Decoding: checking the JSON, keeping nothing": cost(lambda: skip(lines), count, 1),
        "Packing: LZ4 over a batch of 300": cost(lambda: lz4.block.compress(batch), 300, 200),
        f"Log protocol: {FRAMES_IN_TURN} frames in each of {TURNS_PER_S} turns": sending(
            round(3 * LOGGED_BYTES * in_turn / FRAMES_IN_TURN), in_turn / FRAMES_IN_TURN
        ),
        "Log writer: a sync on each node in each turn": syncing(round(3 * LOGGED_BYTES * in_turn / 6), in_turn / 6),
        "Two folds: a random slot in 64 MiB": 2 * cost(lambda: np.add.at(seen, next(turns), np.uint64(1)), count // 10),
        "Two folds: a campaign's counter": 2 * cost(lambda: np.add.at(cells, events.campaign * 4, 1), count),
        "Steps: Arrow writing Parquet with zstd": cost(archive, count, 1),
        "Files: three synced copies": 3 * syncing(2**22, 2**22 / ARCHIVED_BYTES),
        "Files: two transfers": 2 * sending(2**16, 2**16 / ARCHIVED_BYTES),
        "Streams: 13,300 messages of 1 KB a second": sending(1000, RATE / 13_300),
    }
    for name, nanoseconds in floors.items():
        print(f"{name:55}{nanoseconds:6.0f} ns")


if __name__ == "__main__":
    main()
