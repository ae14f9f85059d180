"""The same events give the API's counts, sums and verdicts in every format, order and batching, also when interrupted.

Each route has an advertiser of its own, and spells each value in any of the ways that its format allows.
"""

import asyncio
import contextlib
import csv
import ipaddress
import json
import random
import re
import uuid
from collections import Counter
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from itertools import count

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from google.protobuf.message_factory import GetMessageClass

from kestrel.cli.main import main
from kestrel.client import Access, AsyncClient
from kestrel.client.delivery import Parcel
from kestrel.errors import Invalid
from kestrel.loading import kafka, parquet, protobuf
from kestrel.loading.formats import Formats
from kestrel.loading.mapping import Mapping
from kestrel.loading.registry import Registry
from kestrel.loading.rejects import Rejects
from kestrel.loading.relay import Relay
from kestrel.loading.text import Text
from tests.cluster import wait_until
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_kafka_formats import as_avro, entry, framed, registry  # noqa: F401
from tests.loading.test_kafka_losses import until
from tests.serving.reading import ok, save, this_minute

# ruff: noqa: F811

EVENTS = 150
RULES = {"block_ips": ["203.0.113.0/24"], "block_user_agents": ["Headless"], "block_publishers": ["4711"]}
PRICES = [None, *map(Decimal, ("0", "0.5", "1.125", "2.50", "1250", "1234.75", "0.000025"))]
NAMES = "id", "type", "advertiser", "campaign", "user", "publisher", "userAgent"
AVRO = {
    **dict.fromkeys(NAMES, ("null", "string", "bytes")),
    "id": {"type": "string", "logicalType": "uuid"},
    "time": {"type": "long", "logicalType": "timestamp-nanos"},
    "device": {"type": "record", "name": "D", "fields": [{"name": "ip", "type": ["string", "bytes"]}]},
    "bid": {"type": "map", "values": ["string", "float"]},
}
PROTO = """syntax = "proto3"; import "google/protobuf/timestamp.proto";
message Event {
  bytes id = 1; string type = 2; string advertiser = 3; bytes campaign = 4; string user = 5; uint64 publisher = 6;
  string userAgent = 7; google.protobuf.Timestamp time = 8; Device device = 9; map<string, double> bid = 10;
}
message Device { bytes ip = 1; }"""
PRINTED_MAP = (
    "repeated BidEntry bid = 10; message BidEntry { option map_entry = true; string key = 1; double value = 2; }"
)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster("--partitions", "2")
    order = {"rules": RULES | {"max_clicks_per_user": 2}, "sums": {"click": "price"}}
    epoch = cluster.post("/v1/epochs", order | {"replay_from": this_minute() - 600_000}).json()["epoch"]
    wait_until(lambda: ok(cluster.get(f"/v1/epochs/{epoch}"))["state"] == "active", "the rules")
    return cluster


class Trial:
    def __init__(self, cluster, seed):
        self.cluster, self.rng, self.start = cluster, random.Random(seed), this_minute() - 60_000
        self.prefix = uuid.uuid4().hex
        drawn = [self._draw(number) for number in range(EVENTS)]
        self._events = drawn + self.rng.sample(drawn, 10)

    def _draw(self, number):
        choice = self.rng.choice
        drawn = {
            "id": str(uuid.UUID(int=self.rng.getrandbits(128))).upper(),
            "type": choice(["impression", "click"]),
            "campaign": choice(["815", "café, crème", 'the "best"']),
            "time": self.start + self.rng.randrange(60_000),
            "user": choice([None, str(2**62 + number)]),
            "ip": choice(["203.0.113.9", "192.0.2.1", "192.0.2.2", "2001:db8::1"]),
            "user_agent": choice(["HeadlessChrome/1", "Safari (X11; Linux)", "Opera", None]),
            "publisher": choice(["4711", "4712", "4713", "4714"]),
            "price": choice(PRICES),
        }
        # The order decides which of one user's clicks pass the cap, so those are alike in all else.
        capped = {"type": "click", "campaign": "815", "user": "eager", "ip": "192.0.2.1", "user_agent": None}
        return drawn | (capped | {"publisher": "1", "price": PRICES[3]} if number % 20 == 0 else {})

    def events(self, route):
        return [each | {"advertiser": self.prefix + route} for each in self.rng.sample(self._events, len(self._events))]

    def outcome(self, route):
        """Resends add duplicates, which are left out."""
        query = {"advertiser": self.prefix + route, "from": self.start, "to": self.start + 60_000}
        records = map(json.loads, self.cluster.get("/v1/log", query).body.splitlines())
        counted = [each for each in records if each["verdict"] != "duplicate"]
        verdicts = Counter(
            (each["event"].get("user") == "eager" or each["event"]["id"], each["verdict"], each.get("rule"))
            for each in counted
        )
        (window,) = ok(self.cluster.get("/v1/counts", query | {"step": "total"}))["windows"]
        tallies = {name: {**own, "duplicates": 0} for name, own in window["campaigns"].items()}
        return verdicts, tallies

    def check(self, *routes):
        sent = [each | {"price": None if each["price"] is None else str(each["price"])} for each in self.events("api")]
        save(self.cluster, sent)
        verdicts, tallies = expected = self.outcome("api")
        assert verdicts.total() == EVENTS and len({rule for _, _, rule in verdicts}) == 5 and len(tallies) == 3
        for route in routes:
            wait_until(lambda route=route: self.outcome(route)[0].total() >= EVENTS, route)
            assert self.outcome(route) == expected, route

    def time(self, event):
        zone = timezone(timedelta(minutes=self.rng.choice([0, -480, 330])))
        return self.rng.choice([event["time"], moment(event).astimezone(zone).isoformat(timespec="milliseconds")])

    def address(self, event):
        return self.rng.choice([event["ip"], str(int(ipaddress.ip_address(event["ip"])))])

    def nested(self, event):
        """A price is a number, or text with a decimal comma."""
        price = event["price"]
        bid = {} if price is None else {"price": self.rng.choice([float(price), german(price)])}
        own = {name: event.get(name, event["user_agent"]) for name in NAMES}
        return own | {"time": self.time(event), "device": {"ip": self.address(event)}, "bid": bid}


def moment(event):
    return datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=event["time"])


def german(price):
    return f"{price:,f}".translate(str.maketrans(",.", ".,"))


def write_csv(trial, events, path):
    with path.open("w", newline="", encoding="utf-8") as file:
        rows = csv.writer(file, delimiter=trial.rng.choice(",;\t"))
        rows.writerow([*map(str.title, NAMES), "Time", "IP", "Cost"])
        for each in events:
            own, price = trial.nested(each), "" if each["price"] is None else german(each["price"])
            rows.writerow([*map(own.get, NAMES), own["time"], own["device"]["ip"], price])
    return ["--amount=price=Cost"]


def write_json(trial, events, path):
    rows = [*map(trial.nested, events)]
    path.write_text(trial.rng.choice(["\n".join(map(json.dumps, rows)), json.dumps(rows, indent=1)]))
    return ["--amount=price=bid.price", "--map=ip=device.ip"]


def write_parquet(trial, events, path):
    rows = [each | {"time": moment(each), "ip": ipaddress.ip_address(each["ip"]).packed} for each in events]
    kinds = {
        "id": pa.binary(),
        "publisher": pa.float64(),
        "price": trial.rng.choice([pa.float64(), pa.decimal128(18, 6)]),
    }
    table = pa.Table.from_pylist(rows)
    pq.write_table(table.cast(pa.schema([(each.name, kinds.get(each.name, each.type)) for each in table.schema])), path)
    return ["--amount=price"]


@pytest.mark.parametrize("seed", range(3))
def test_files(cluster, seed, tmp_path, monkeypatch, capsys):
    async def deliver(parcel, *more, real=Parcel.deliver):
        if next(requests) == stop_at:
            if loses_answer:
                await real(parcel, *more)
            raise Invalid("interrupted")
        return await real(parcel, *more)

    trial, whole, sizes = Trial(cluster, seed), Text.read, random.Random(seed)
    monkeypatch.setattr(Parcel, "deliver", deliver)
    monkeypatch.setattr(Text, "read", lambda text, size=0: whole(text, sizes.randrange(300, 3000)))
    monkeypatch.setattr("kestrel.loading.text.HEAD_CHARACTERS", 1000)
    monkeypatch.setattr(parquet, "ROWS_IN_BATCH", trial.rng.randrange(5, 25))
    for route, write in ("csv", write_csv), ("json", write_json), ("parquet", write_parquet):
        path, rejects = tmp_path / route, tmp_path / f"{route}.rejects"
        words = ["import", str(path), *write(trial, trial.events(route), path), f"--dir={cluster.dir}"]
        words += f"--rejects={rejects}", f"--concurrency={trial.rng.randint(1, 4)}"
        requests, stop_at, loses_answer = count(), trial.rng.randrange(5), trial.rng.random() < 0.5
        status, said = main(words), capsys.readouterr().err
        assert status == 1 and "interrupted" in said
        status = main([*words, *re.findall(r"(--from-line) (\d+)", said + "--from-line 1")[0]])
        assert status == rejects.exists() == (route != "parquet"), capsys.readouterr().err
        if status:
            assert all("--decimal comma" in line for line in rejects.read_text().splitlines())
            assert main([*words, "--decimal=comma"]) == 0, capsys.readouterr().err
    trial.check("csv", "json", "parquet")


@pytest.mark.parametrize("seed", range(2))
async def test_topics(cluster, brokers, registry, seed, tmp_path, monkeypatch):
    def avro(event):
        own = trial.nested(event) | {"time": event["time"] * 10**6 + 999}
        own |= {name: own[name].encode() for name in NAMES[1:] if own[name] and trial.rng.random() < 0.5}
        own["device"]["ip"] = trial.rng.choice([own["device"]["ip"], ipaddress.ip_address(event["ip"]).packed])
        return framed(7, as_avro(own, schema))

    def proto(event):
        own = trial.nested(event) | {name: event[name].encode() for name in ("id", "campaign")}
        own |= {"time": moment(event), "device": {"ip": ipaddress.ip_address(event["ip"]).packed}}
        own |= {"publisher": int(event["publisher"]), "bid": {name: float(event[name]) for name in own["bid"]}}
        return framed(trial.rng.choice([8, 9]), b"\0" + make(**own).SerializeToString())

    @contextlib.asynccontextmanager
    async def consuming():
        monkeypatch.setattr(kafka, "BATCH_MESSAGES", trial.rng.randrange(5, 40))
        settings = {"bootstrap.servers": brokers.address, "group.id": "g", "session.timeout.ms": "6000"}
        async with AsyncClient(Access.from_dir(cluster.dir)) as client:
            topic, formats = kafka.Topic("events", settings), Formats(Registry(registry.url), mapping=mapping)
            relay = Relay(topic, client.transport, mapping, Rejects(tmp_path / "rejects"), 4, print, formats)
            task = asyncio.create_task(relay.run(asyncio.Event()))
            yield lambda done: until(lambda: task.result() if task.done() else done(relay.totals))
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
            await topic.close()

    trial = Trial(cluster, seed)
    fields = [{"name": name, "type": [*kind] if isinstance(kind, tuple) else kind} for name, kind in AVRO.items()]
    schema = {"type": "record", "name": "Event", "fields": fields}
    printed = PROTO.replace("map<string, double> bid = 10;", PRINTED_MAP)
    for number, each in enumerate([entry(schema), entry(PROTO, "PROTOBUF"), entry(printed, "PROTOBUF")], 7):
        registry.entries[f"/schemas/ids/{number}"] = each
    (tmp_path / "event.proto").write_text(PROTO)
    make = GetMessageClass(protobuf._compile("event.proto", [tmp_path]).message_types_by_name["Event"])
    routes = {"json": trial.nested, "avro": avro, "protobuf": proto}
    messages = [encode(each) for route, encode in routes.items() for each in trial.events(route)]
    brokers.produce(trial.rng.sample(messages, len(messages)))
    columns = {"ip": ("device.ip",), "price": ("bid.price",)}
    mapping = Mapping(columns=columns, amounts={"price": "bid.price"}, decimal=",", added_types=None)
    async with asyncio.timeout(240):
        async with consuming() as run_until:
            await run_until(lambda totals: totals.messages)
        async with consuming() as run_until:
            await run_until(lambda _: brokers.committed() == len(messages))
    assert not (tmp_path / "rejects").exists()
    await asyncio.to_thread(trial.check, *routes)
