"""Read events from a Kafka topic and send them on, until Ctrl-C or SIGTERM. Several can share a group.

An offset is committed only once the events before it are durable, so each event counts once, whatever stops this.
If the cluster loses events, as in a restore, this goes back and sends them again.

examples:
  kestrel consume --brokers kafka1:9092,kafka2:9092 --topic ad-events --group kestrel
  kestrel consume --brokers kafka1:9092 --topic clicks --group kestrel --set type=click --map campaign=line_item
  kestrel consume --brokers kafka1:9092 --topic avro-events --group kestrel --schema-registry http://registry:8081
"""

import argparse
import asyncio
import contextlib
import dataclasses
import gc
import importlib.util
import math
import signal
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from kestrel.cli import files, options
from kestrel.cli.output import note, say
from kestrel.client import Access, AsyncClient
from kestrel.client.tasks import task_group
from kestrel.errors import Invalid, Unreachable
from kestrel.loading.rejects import Rejects
from kestrel.times import parse_duration

if TYPE_CHECKING:
    from kestrel.loading.kafka import Topic
    from kestrel.loading.relay import Relay


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("Kafka").add_argument
    add("--brokers", required=True, metavar="HOSTS", help="HOST:PORT, with commas between several")
    add("--topic", required=True, help="a name, or a pattern that begins with ^")
    add("--group", required=True, help="the consumer group; a new one starts at the earliest offset")
    add("--kafka-config", type=Path, metavar="FILE", help="more settings for librdkafka, as KEY=VALUE lines")
    add = parser.add_argument_group("Avro and Protobuf").add_argument
    add("--schema-registry", metavar="URL", help="has the schemas of messages with a registry's framing")
    add("--proto", type=Path, metavar="FILE", help="the .proto file of Protobuf messages without framing")
    add("--message", metavar="NAME", help="their type in that file")
    add("--unset", choices=("zero", "missing"), help="what a summed Protobuf field means if it may be 0 or unset")
    options.add_cluster(parser)
    files.add_mapping(parser, "for messages without ids: make them from each message and its place in Kafka")
    add = parser.add_argument_group("the run").add_argument
    add("--rejects", metavar="FILE", help="where rejected messages are added (default: TOPIC.rejects.ndjson)")
    add("--concurrency", type=options.positive, default=8, metavar="N", help="requests in flight (default: 8)")
    add("--report-every", default="10s", metavar="DURATION", help="how often to print progress and lag (default: 10s)")


def run(args: argparse.Namespace) -> int:
    if importlib.util.find_spec("confluent_kafka") is None:
        raise Invalid(
            "this needs the package confluent-kafka: install Kestrel with its extra, as in `pip install '.[kafka]'`"
        )
    gc.set_threshold(50_000)  # A batch makes tens of thousands of objects without cycles; visiting them costs a tenth.
    settings = {**_read_settings(args.kafka_config), "bootstrap.servers": args.brokers, "group.id": args.group}
    with contextlib.closing(Rejects(Path(args.rejects or f"{args.topic}.rejects.ndjson"))) as rejects:
        asyncio.run(_consume(args, settings, rejects))
    return 0


def _read_settings(path: Path | None) -> dict[str, str]:
    settings = {}
    for number, line in enumerate(path.read_text("utf-8-sig").splitlines() if path else (), 1):
        key, equals, value = (part.strip() for part in line.partition("="))
        if key and not key.startswith("#"):
            if not equals:
                raise Invalid(f"{path}, line {number}: write KEY=VALUE")
            settings[key] = value
    return settings


async def _consume(args: argparse.Namespace, settings: dict[str, str], rejects: Rejects) -> None:
    from kestrel.loading.formats import Formats
    from kestrel.loading.kafka import Topic
    from kestrel.loading.registry import Registry
    from kestrel.loading.relay import Relay

    if bool(args.proto) != bool(args.message):
        raise Invalid("--proto and --message go together: the .proto file, and the messages' type in it")
    registry = Registry(args.schema_registry) if args.schema_registry else None
    # Types may be added while this runs, so only the cluster can say which it has.
    mapping = dataclasses.replace(files.mapping_of(args), added_types=None, unset=args.unset)
    formats = Formats(registry, (args.proto, args.message) if args.proto else None, mapping)
    every_s = parse_duration(args.report_every, "--report-every") / 1000
    stop = asyncio.Event()
    for number in signal.SIGINT, signal.SIGTERM:
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    if (access := await _await_access(args, stop, every_s)) is None:
        return
    async with AsyncClient(access) as client, contextlib.AsyncExitStack() as cleanup:
        topic = Topic(args.topic, settings)
        cleanup.push_async_callback(topic.close)
        relay = Relay(topic, client.transport, mapping, rejects, args.concurrency, note, formats)
        async with task_group() as tasks:
            relaying = tasks.create_task(relay.run(stop))
            while not relaying.done():
                await asyncio.wait([relaying], timeout=max(1, every_s))
                await _report(topic, relay, args.json)
    if rejects.count or relay.totals.differing:
        note(f"{rejects.path} has each rejected message, with its partition, offset and reason.")


async def _await_access(args: argparse.Namespace, stop: asyncio.Event, every_s: float) -> Access | None:
    """A folder has no cluster.json while its cluster starts. None if the command is stopped first."""
    noted_at = -math.inf
    while not stop.is_set():
        try:
            return options.access(args)
        except Unreachable as error:
            if not await asyncio.to_thread(Path(args.dir).is_dir):
                raise
            if time.monotonic() >= noted_at + every_s:
                noted_at = time.monotonic()
                note(f"Waiting: {error}")
            await asyncio.sleep(0.2)
    return None


async def _report(topic: "Topic", relay: "Relay", as_json: bool) -> None:
    totals, lag = relay.totals, await topic.lag()
    if obstacle := relay.obstacle:
        waiting = f"paused{'' if relay.is_held_up else ' only for refused events'}, since {obstacle}"
    else:
        waiting = f"Kafka: {topic.trouble}" if topic.trouble else relay.gate.reason
    if as_json:
        print(msgspec.json.encode({**dataclasses.asdict(totals), "lag": lag, "waiting": waiting or None}).decode())
    else:
        behind = "lag unknown" if lag is None else f"lag {lag:,}"
        counts = f"{totals.saved:,} saved, {totals.pending:,} pending, {totals.rejected:,} rejected"
        lost = f"{totals.skipped:,} SKIPPED, as Kafka had deleted them" if totals.skipped else ""
        counts += f", {totals.retried:,} accepted on a retry" if totals.retried else ""
        counts += f", {totals.rewound:,} offsets read again after a loss" if totals.rewound else ""
        counts += f", {totals.differing:,} NOT COUNTED, as other events have their ids" if totals.differing else ""
        counts += f", {totals.uncompared:,} not checked for reused ids" if totals.uncompared else ""
        say("; ".join(filter(None, (counts, lost, behind, waiting))))
    sys.stdout.flush()
