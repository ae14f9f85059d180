"""Native decoding against Arrow's JSON reader and msgspec. The results are in journal/counting.md.

The alternatives get the easier job: they neither route nor check events, and one bad line fails their whole input.
"""

import io
import time
from collections.abc import Callable

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.json

from kestrel.bench.events import EventSource, Shape
from kestrel.counting.columns import SCHEMA, Columns
from kestrel.counting.decode import Router

EVENTS, REQUEST, DRAIN = 264_000, 33, 2640
KNOWN = SCHEMA.remove(SCHEMA.get_field_index("extra"))

router = Router(6)
reading, parsing = pa.json.ReadOptions(use_threads=False), pa.json.ParseOptions(explicit_schema=KNOWN)
Event = msgspec.defstruct("Event", [(name, int if name == "time" else str) for name in KNOWN.names], gc=False)
decoder = msgspec.json.Decoder(Event)


def native(bodies: list[bytes]) -> object:
    for body in bodies:
        router.add(body, array=False)
    return [Columns.from_rows(chunk.rows) for chunk in router.drain()]


def arrow_by_request(bodies: list[bytes]) -> object:
    return [pa.json.read_json(io.BytesIO(body), reading, parsing) for body in bodies]


def arrow_by_drain(bodies: list[bytes]) -> object:
    return arrow_by_request([b"".join(bodies)])


def msgspec_to_arrow(bodies: list[bytes]) -> object:
    events = map(msgspec.structs.astuple, decoder.decode_lines(b"".join(bodies)))
    return [pa.array(column, kind) for column, kind in zip(zip(*events, strict=True), KNOWN.types, strict=True)]


def measure(decode: Callable[[list[bytes]], object], drains: list[list[bytes]]) -> float:
    start = time.process_time()
    for bodies in drains:
        decode(bodies)
    return (time.process_time() - start) / EVENTS * 1e9


def main() -> None:
    source = EventSource(Shape(), seed=1)
    lines = source.render(source.draw(np.full(EVENTS, 1_800_000_000_000)))
    drains = [
        [bytes(lines.body(at, at + REQUEST)) for at in range(start, start + DRAIN, REQUEST)]
        for start in range(0, EVENTS, DRAIN)
    ]
    options = (native, arrow_by_request, arrow_by_drain, msgspec_to_arrow)
    rounds = [[measure(decode, drains) for decode in options] for _ in range(5)]
    for decode, median in zip(options, np.median(rounds, axis=0), strict=True):
        print(f"{decode.__name__:18} {median:6.0f} ns an event")


if __name__ == "__main__":
    main()
