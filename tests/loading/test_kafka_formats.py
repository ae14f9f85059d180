"""`kestrel consume` reads Avro and Protobuf as it reads the same events in JSON."""

import asyncio
import contextlib
import io
import json
import random
import threading
from base64 import b64decode
from datetime import UTC, datetime
from decimal import Decimal
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import fastavro
import pytest
from google.protobuf.message_factory import GetMessageClass

from kestrel.errors import Invalid
from kestrel.loading import protobuf
from kestrel.loading.formats import READ_TOGETHER, Formats
from kestrel.loading.kafka import Partition, Stretch
from kestrel.loading.mapping import Mapping
from kestrel.loading.messages import to_events
from kestrel.loading.registry import Registry
from kestrel.times import now_ms
from tests.cluster import event, wait_until
from tests.loading.test_kafka import brokers, consume  # noqa: F401
from tests.loading.test_kafka_losses import relaying

DEVICE_AVRO = {"type": "record", "name": "ads.Device", "fields": [{"name": "ip", "type": ["null", "string"]}]}
FIELDS = {
    "id": "string",
    "type": {"type": "enum", "name": "Type", "symbols": ["IMPRESSION", "CLICK"]},
    "advertiser": "string",
    "campaign": "string",
    "time": {"type": "long", "logicalType": "timestamp-millis"},
    "price": ["null", "float"],
    "device": "ads.Device",
}
AVRO = {"type": "record", "name": "ads.Event", "fields": [{"name": name, "type": FIELDS[name]} for name in FIELDS]}
DEVICE_PROTO = 'syntax = "proto3"; package ads; message Device { string ip = 1; }'
PROTO = """syntax = "proto3"; package ads; import "parts/device.proto"; import "google/protobuf/timestamp.proto";
import "google/protobuf/wrappers.proto"; import "google/protobuf/struct.proto";
message Event {
  enum Type { IMPRESSION = 0; CLICK = 1; }
  string id = 1; Type type = 2; string advertiser = 3; string campaign = 4; google.protobuf.Timestamp time = 5;
  optional float price = 6; Device device = 7;
}
message Outer {
  map<int32, Device> by_number = 1;
  message Inner {
    int64 big = 1; repeated float shares = 2; map<string, Inner> more = 3; google.protobuf.FloatValue price = 4;
    google.protobuf.Struct free = 5; bytes raw = 6; oneof choice { string a = 7; int32 b = 8; }
  }
}
"""


def entry(schema, kind=None, *references):
    named = [{"name": name, "subject": subject, "version": 1} for name, subject in references]
    text = schema if isinstance(schema, str) else json.dumps(schema)
    return {"schema": text, "references": named} | ({"schemaType": kind} if kind else {})


@contextlib.contextmanager
def mock_registry():
    entries = {
        "/schemas/ids/1": entry(AVRO, None, ("ads.Device", "avro-device")),
        "/schemas/ids/2": entry(PROTO, "PROTOBUF", ("parts/device.proto", "parts/device")),
        "/schemas/ids/3": entry({}, "JSON"),
        "/subjects/avro-device/versions/1": entry(DEVICE_AVRO),
        "/subjects/parts%2Fdevice/versions/1": entry(DEVICE_PROTO, "PROTOBUF"),
    }

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            state.authorization = self.headers["Authorization"]
            self.send_response(200 if self.path in entries else 404)
            self.end_headers()
            self.wfile.write(json.dumps(entries.get(self.path, {"message": "Schema not found"})).encode())

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        state = SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}", entries=entries, server=server)
        yield state
        server.shutdown()


@pytest.fixture
def registry():
    with mock_registry() as found:
        yield found


@pytest.fixture(scope="module")
def proto(tmp_path_factory):
    folder = tmp_path_factory.mktemp("proto")
    (folder / "parts").mkdir()
    (folder / "parts/device.proto").write_text(DEVICE_PROTO)
    (folder / "ads.proto").write_text(PROTO)
    pool = protobuf._compile("ads.proto", [folder]).pool
    return SimpleNamespace(
        path=folder / "ads.proto", make=lambda name: GetMessageClass(pool.FindMessageTypeByName(name))
    )


def framed(number, body):
    return b"\0" + number.to_bytes(4) + body


def as_avro(value, schema=AVRO):
    fastavro.parse_schema(DEVICE_AVRO, named := {})
    fastavro.schemaless_writer(stream := io.BytesIO(), fastavro.parse_schema(schema, named), value)
    return stream.getvalue()


def as_protobuf(proto, value):
    time = {"seconds": value["time"] // 1000, "nanos": value["time"] % 1000 * 10**6}
    return proto.make("ads.Event")(**value | {"time": time}).SerializeToString()


def sample(name, advertiser="a1", **fields):
    return event(name, advertiser, **{"type": "IMPRESSION", "price": 0.1, "device": {"ip": "192.0.2.1"}} | fields)


async def decoded(formats, *values):
    messages = [SimpleNamespace(value=lambda each=each: each, offset=lambda: 0) for each in values]
    if error := await formats.decode(
        {Partition("events", 0): (stretch := Stretch(messages, values=[each or b"" for each in values]))}
    ):
        raise error
    return stretch


def test_all_formats_give_the_same_counts_and_sums(shared_cluster, brokers, consume, registry, proto):  # noqa: F811
    cluster, rng, now = shared_cluster, random.Random(1), now_ms()
    order = cluster.post("/v1/epochs", {"sums": {"impression": "price"}, "replay_from": (now // 60_000 - 5) * 60_000})
    wait_until(lambda: cluster.get(f"/v1/epochs/{order.json()['epoch']}").json()["state"] == "active")
    encoders = {
        "json": lambda value: framed(3, json.dumps(value).encode()),
        "avro": lambda value: framed(1, as_avro(value)),
        "framed": lambda value: framed(2, b"\0" + as_protobuf(proto, value)),
        "plain": lambda value: as_protobuf(proto, value),
    }
    drawn = [
        {"type": rng.choice(["IMPRESSION", "CLICK"]), "price": rng.choice([None, 0, 0.1, 19.99]), "time": now - number}
        for number in range(200)
    ]
    for name, encode in encoders.items():
        brokers.produce(encode(sample(str(number), name, **each)) for number, each in enumerate(drawn))
    flags = "--schema-registry", registry.url, "--proto", proto.path, "--message", "Event", "--map", "ip=device.ip"
    member = consume(cluster, *flags)
    wait_until(lambda: brokers.committed() == 800 and member.last["saved"] == 800, timeout=120)

    def totals(name):
        query = {"advertiser": name, "from": (now // 60_000 - 2) * 60_000, "to": (now // 60_000 + 1) * 60_000}
        events = [json.loads(line)["event"] for line in cluster.get("/v1/log", query).body.splitlines()]
        assert {(each["id"], each["ip"]) for each in events} == {(str(number), "192.0.2.1") for number in range(200)}
        return cluster.get("/v1/counts", query | {"step": "total"}).json()["windows"][0]["campaigns"]["c1"]

    prices = [each["price"] for each in drawn if each["type"] == "IMPRESSION"]
    found = totals("json")["types"]["impression"]
    assert Decimal(found["sum"]) == sum(Decimal(str(each or 0)) for each in prices)
    assert (found["count"], found["missing"]) == (len(prices), prices.count(None))
    assert [*map(totals, encoders)] == [totals("json")] * 4


async def test_avros_types(registry):
    kinds = {
        "price": {"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 9},
        "at": {"type": "long", "logicalType": "timestamp-micros"},
        "shares": {"type": "map", "values": {"type": "array", "items": "float"}},
        "device": DEVICE_AVRO | {"name": "Own"},
        "again": "Own",
    }
    record = {"type": "record", "name": "R", "fields": [{"name": name, "type": kinds[name]} for name in kinds]}
    value = {"price": Decimal("123456789.123456789"), "at": datetime(2027, 1, 4, tzinfo=UTC), "shares": {"a": [0.3]}}
    value |= {"device": {"ip": None}, "again": {"ip": "a"}}
    expected = b'{"price":123456789.123456789,"at":"2027-01-04T00:00:00Z","shares":{"a":[0.3]},'
    expected += b'"device":{"ip":null},"again":{"ip":"a"}}'
    for schema, written in (record, value), (["null", record], value), ({"type": "array", "items": record}, [value]):
        registry.entries["/schemas/ids/9"] = entry(schema)
        stretch = await decoded(Formats(Registry(registry.url)), framed(9, as_avro(written, schema)))
        assert stretch.values == [expected if written is value else b"[%b]" % expected]


async def test_avro_yields_a_uuid_as_written_and_nanoseconds_as_a_time(registry):
    def record(*kinds):
        fields = [{"name": name, "type": kind} for name, kind in zip(value, kinds, strict=True)]
        return {"type": "record", "name": "R", "fields": fields}

    value = {"id": "ABCDEFAB-0000-0000-0000-000000000001", "other": "no uuid", "at": 10**18 + 1, "local": 10**18}
    uuid = {"type": "string", "logicalType": "uuid"}
    times = ({"type": "long", "logicalType": f"{each}timestamp-nanos"} for each in ("", "local-"))
    registry.entries["/schemas/ids/9"] = entry(record(uuid, uuid, *times))
    body = as_avro(value, record("string", "string", "long", "long"))
    (line,) = (await decoded(Formats(Registry(registry.url)), framed(9, body))).values
    assert json.loads(line) == value | {
        "at": "2001-09-09T01:46:40.000000001Z",
        "local": "2001-09-09T01:46:40.000000000",
    }


async def test_bytes_are_read_by_the_field_that_they_go_to(registry):
    device = {"type": "record", "name": "D", "fields": [{"name": "addr", "type": ["null", "bytes"]}]}
    kinds = {"id": {"type": "fixed", "name": "U", "size": 16}, "again": "U", "device": device}
    kinds |= dict.fromkeys(("user", "campaign", "blob"), "bytes")
    schema = {"type": "record", "name": "R", "fields": [{"name": name, "type": kinds[name]} for name in kinds]}
    registry.entries["/schemas/ids/9"] = entry(schema)
    value = {"id": bytes(range(16)), "again": b"text".ljust(16, b"\0"), "device": {"addr": bytes([203, 0, 113, 9])}}
    value |= {"user": b"\xff\1", "campaign": b"spring", "blob": b"\xff"}
    formats = Formats(Registry(registry.url), mapping=Mapping(columns={"ip": ("Device.Addr",)}))
    stretch = await decoded(
        formats, *(framed(9, as_avro(each, schema)) for each in (value, value | {"campaign": b"\xff"}))
    )
    texts = {"id": "00010203-0405-0607-0809-0a0b0c0d0e0f", "again": "text", "device": {"addr": "203.0.113.9"}}
    assert json.loads(stretch.values[0]) == texts | {"user": "ff01", "campaign": "spring", "blob": "/w=="}
    assert [*stretch.flaws] == [1] and "campaign" in stretch.flaws[1]


@pytest.mark.parametrize("columns", [{}, {"price": ("bid.cost",)}])
async def test_a_summed_zero_that_protobuf_may_have_left_unset_needs_a_flag(registry, tmp_path, columns):
    async def prices(optional, *events, unset=None):
        text = f"""syntax = "proto3"; message A {{ string id = 1; string type = 2; string advertiser = 3;
            string campaign = 4; int64 time = 5; {optional} double price = 6; Bid bid = 7; }}
            message Bid {{ {optional} int64 cost = 1; }}"""
        (tmp_path / "a.proto").write_text(text)
        registry.entries["/schemas/ids/9"] = entry(text, "PROTOBUF")
        make = GetMessageClass(protobuf._compile("a.proto", [tmp_path]).message_types_by_name["A"])
        made = (make(**event("e", type=kind, price=price, bid={"cost": price})) for kind, price in events)
        formats = Formats(Registry(registry.url))
        stretch = await decoded(formats, *(framed(9, b"\0" + each.SerializeToString()) for each in made))
        mapping = Mapping(columns=columns, summed={"price": ("sale",)}, added_types=None, unset=unset)
        lines = to_events(stretch.values, mapping, is_unset=partial(formats.is_unset, stretch.messages)).json
        return [(price := json.loads(line).get("price")) and float(price) for line in lines.to_pylist()]

    assert await prices("", ("click", 0), ("sale", 2)) == await prices("optional", ("sale", 0), ("sale", 2)) == [0, 2]
    with pytest.raises(Invalid, match="--unset zero or --unset missing"):
        await prices("", ("sale", 2), ("sale", 0))
    assert await prices("", ("sale", 2), ("sale", 0), unset="zero") == [2, 0]
    assert await prices("", ("sale", 2), ("sale", 0), unset="missing") == [2, None]


async def test_a_union_of_references_is_read(registry):
    """A topic with several kinds of event has such a schema."""
    registry.entries["/schemas/ids/9"] = entry(["null", "ads.Device"], None, ("ads.Device", "avro-device"))
    stretch = await decoded(Formats(Registry(registry.url)), framed(9, b"\2\2\2a"))
    assert stretch.values == [b'{"ip":"a"}']


async def test_protobufs_types_in_a_nested_message(registry, proto):
    inner = proto.make("ads.Outer.Inner")(big=2**62, shares=[0.3], more={"m": {}}, price={"value": 0.1}, raw=b"a", b=0)
    inner.free.update({"x": [True]})
    body, formats = inner.SerializeToString(), Formats(Registry(registry.url))
    (value,) = (await decoded(formats, framed(2, b"\4\2\2" + body))).values
    empty = {"big": 0, "shares": [], "more": {}, "raw": ""}
    expected = {"big": 2**62, "shares": [0.3], "more": {"m": empty}, "price": 0.1, "free": {"x": [True]}}
    assert json.loads(value) == expected | {"raw": "a", "b": 0}


async def test_a_map_that_is_spelled_as_its_entries_is_read(registry):
    nested = "message TagsEntry { option map_entry = true; string key = 1; string value = 2; }"
    text = f'syntax = "proto3"; message A {{ repeated .A.TagsEntry tags = 1; {nested} }}'
    registry.entries["/schemas/ids/9"] = entry(text, "PROTOBUF")
    stretch = await decoded(Formats(Registry(registry.url)), framed(9, b"\0\n\6\n\1k\x12\1v"))
    assert stretch.values == [b'{"tags":{"k":"v"}}']


async def test_fuzzed_messages_cost_no_other(registry, proto):
    rng, formats = random.Random(1), Formats(Registry(registry.url), (proto.path, "ads.Event"))
    plain = as_protobuf(proto, sample("e"))
    for frame, body in (framed(1, b""), as_avro(sample("e"))), (framed(2, b""), b"\0" + plain), (b"\n", plain[1:]):
        cuts = [rng.randrange(len(body)) for _ in range(1000)]
        damaged = [frame + body[:at] + rng.randbytes(rng.randrange(4)) + body[at + rng.randrange(9) :] for at in cuts]
        stretch = await decoded(formats, *damaged, frame + body, None)
        assert stretch.flaws and all(bool(stretch.values[at]) != (at in stretch.flaws) for at in range(1000))
        assert json.loads(stretch.values[-2])["id"] == "e" and stretch.values[-1] == b""


async def test_a_damaged_message_is_rejected_with_its_bytes(brokers, tmp_path, registry):  # noqa: F811
    values = [framed(1, as_avro(sample(str(number)))) for number in range(3)]
    brokers.produce([values[0], values[1][:-3], values[2]], partition=0)
    async with relaying(brokers, tmp_path, formats=Formats(Registry(registry.url))) as run:
        await asyncio.to_thread(wait_until, lambda: brokers.committed() == 3)
    (reject,) = map(json.loads, (tmp_path / "rejects").read_text().splitlines())
    assert run.gateway.written == ["0", "2"] and "does not fit its schema" in reject["reason"]
    assert b64decode(reject["content"]) == values[1][:-3]


@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        ("down", "can't be reached"),
        (None, "404 .*Schema not found"),
        (entry({"type": "record", "name": "R", "fields": [{"name": "a", "type": "Unknown"}]}), "not a valid Avro"),
        (entry("message {", "PROTOBUF"), "protoc can't compile it: .*Expected message name"),
        (entry(PROTO, "PROTOBUF", ("../device.proto", "parts/device")), "not a relative path"),
        (entry("", "XML"), "of the type 'XML'"),
    ],
)
async def test_without_a_schema_it_stops_and_commits_nothing(brokers, tmp_path, registry, schema, cause):  # noqa: F811
    if schema == "down":
        registry.server.shutdown()
        registry.server.server_close()
    elif schema:
        registry.entries["/schemas/ids/9"] = schema
    brokers.produce([framed(9, b"\2a"), event("after")], partition=0)
    formats = Formats(Registry(registry.url.replace("//", "//user:secret@")))
    async with relaying(brokers, tmp_path, formats=formats) as run:
        with pytest.raises(Invalid, match=f"offset 0 of events/0 is not committed.*number 9.*{cause}") as raised:
            await run.task
    assert (run.gateway.written, brokers.committed()) == ([], 0) and "secret" not in str(raised.value)
    assert schema == "down" or registry.authorization == "Basic dXNlcjpzZWNyZXQ="


def test_a_wrong_name_of_a_message_is_refused(proto):
    with pytest.raises(Invalid, match="has no message Evnt; it has Event, Outer"):
        Formats(proto=(proto.path, "Evnt"))


async def test_a_message_is_read_alike_alone_and_among_damaged_neighbours(registry):
    rng, formats = random.Random(2), Formats(Registry(registry.url))
    sound = [as_avro(sample(f"e{number}", price=rng.choice([None, 0.5]))) for number in range(5)]
    joined = sound[1] + sound[2]
    pairs = [(joined[:cut], joined[cut:]) for cut in range(len(joined) + 1)]
    pairs += [(sound[1] + bytes([extra]), sound[2]) for extra in range(256)]
    pairs += [(sound[1], sound[2] + bytes([extra])) for extra in range(256)]
    flaws = 0
    for pair in pairs:
        values = [framed(1, each) for each in (sound[0], *pair)]
        together, alone = await decoded(formats, *values), [await decoded(formats, each) for each in values]
        assert together.values == [each.values[0] for each in alone]
        assert together.flaws == {at: each.flaws[0] for at, each in enumerate(alone) if each.flaws}
        flaws += bool(together.flaws)
    assert flaws == len(pairs) - 1


async def test_sound_avro_messages_are_read_many_at_a_time(registry, monkeypatch):
    calls, read = [], fastavro.schemaless_reader
    monkeypatch.setattr(fastavro, "schemaless_reader", lambda *given: calls.append(given) or read(*given))
    values = [framed(1, as_avro(sample(str(number)))) if number % 7 else b'{"id":0}' for number in range(400)]
    stretch = await decoded(Formats(Registry(registry.url)), *values)
    assert [json.loads(each)["id"] for each in stretch.values] == [str(n) if n % 7 else 0 for n in range(400)]
    assert len(calls) == len(range(0, 400, READ_TOGETHER))
