"""The CPU time of `kestrel consume`, between librdkafka's mock broker and a local cluster.

python -m benchmarks.kafka [avro | protobuf] [FLAGS OF CONSUME]
"""

import io
import json
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import fastavro
import numpy as np
import psutil
from confluent_kafka import Producer
from google.protobuf.message_factory import GetMessageClass

from kestrel.bench.events import EventSource, Shape
from kestrel.loading import protobuf
from kestrel.loading.mapping import FIELDS
from tests.cluster import Cluster, wait_until
from tests.loading.test_kafka import Brokers, Member
from tests.loading.test_kafka_formats import entry, framed, mock_registry

EVENTS = 250_000
"""In each round. The mock keeps only 5 MB of a partition."""
ROUNDS = 8


def encoder(form: str, entries: dict[str, object], folder: Path) -> Callable[[bytes], bytes]:
    """Registers the format's schema, and gives what turns an event's JSON into a message."""
    if form == "avro":
        fields = [{"name": name, "type": "long" if name == "time" else "string"} for name in FIELDS]
        entries["/schemas/ids/9"] = entry(schema := {"type": "record", "name": "Event", "fields": fields})
        parsed = fastavro.parse_schema(schema)

        def as_avro(line: bytes) -> bytes:
            fastavro.schemaless_writer(stream := io.BytesIO(), parsed, json.loads(line))
            return framed(9, stream.getvalue())

        return as_avro
    if form == "protobuf":
        members = (f"{'int64' if name == 'time' else 'string'} {name} = {at};" for at, name in enumerate(FIELDS, 1))
        (folder / "event.proto").write_text(text := f'syntax = "proto3"; message Event {{ {" ".join(members)} }}')
        entries["/schemas/ids/9"] = entry(text, "PROTOBUF")
        make = GetMessageClass(protobuf._compile("event.proto", [folder]).message_types_by_name["Event"])
        return lambda line: framed(9, b"\0" + make(**json.loads(line)).SerializeToString())
    return bytes


def main() -> None:
    flags = sys.argv[1:]
    form = flags.pop(0) if flags[:1] in (["avro"], ["protobuf"]) else "json"
    brokers, source = Brokers(), EventSource(Shape(), 1)
    producer = Producer(
        {"bootstrap.servers": brokers.address, "compression.type": "zstd", "linger.ms": 50, "log_level": 3}
    )
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder) / "data") as cluster,
        mock_registry() as registry,
    ):
        encode = encoder(form, registry.entries, Path(folder))
        flags += [] if form == "json" else ["--schema-registry", registry.url]
        member, spent = Member(brokers, cluster, Path(folder), "member", flags), []
        process = psutil.Process(member.process.pid)
        try:
            for number in range(1, ROUNDS + 1):
                lines = source.render(source.draw(np.full(EVENTS, time.time_ns() // 1_000_000))).body(0, EVENTS)
                process.suspend()
                for index, line in enumerate(bytes(lines).splitlines()):
                    producer.produce("events", encode(line), partition=index % 4)
                    if index % 50_000 == 0:
                        producer.flush()
                producer.flush()
                process.resume()
                wait_until(lambda: member.last["saved"] == number * EVENTS, timeout=120)  # noqa: B023
                spent.append(sum(process.cpu_times()[:2]))
        finally:
            member.process.kill()
    print(f"{EVENTS * (ROUNDS - 1) / (spent[-1] - spent[0]):,.0f} events per CPU-second")


if __name__ == "__main__":
    main()
