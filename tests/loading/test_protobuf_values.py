"""Values that only a binary message can hold."""

import json

import pytest
from google.protobuf.message import DecodeError

from kestrel.loading import protobuf
from kestrel.loading.cleaning import Spelling
from kestrel.loading.formats import Formats
from kestrel.loading.mapping import Mapping
from kestrel.loading.messages import to_events
from kestrel.loading.paths import has_key

PROTO = """syntax = "proto3"; import "google/protobuf/any.proto"; import "google/protobuf/struct.proto";
message Part { double price = 1; }
message Click {
  bytes id = 1; string type = 2; string advertiser = 3; string campaign = 4; int64 time = 5; bytes user = 6;
  optional double price = 7; double cost = 8; google.protobuf.Any more = 9; google.protobuf.Struct free = 10;
  repeated Part parts = 11; map<string, Part> named = 12;
}
"""
CLICK = {"type": "click", "advertiser": "a", "campaign": "c", "time": 1_799_064_000_000}


@pytest.fixture
def proto(tmp_path):
    (path := tmp_path / "click.proto").write_text(PROTO)
    return path, "Click"


@pytest.mark.parametrize("spelling", Spelling)
def test_binary_ids_and_users_stay_distinct(proto, spelling):
    click, formats = type(protobuf.plain_parser(*proto)(b"")), Formats(proto=proto)
    ids = [number.to_bytes(8, "big") for number in range(1, 300)]
    values = [formats.content(click(id=id, user=id, **CLICK).SerializeToString()).encode() for id in ids]
    events = [*map(json.loads, to_events(values, Mapping(spelling=spelling)).json.to_pylist())]
    assert len({each["id"] for each in events}) == len({each["user"] for each in events}) == len(ids)


def test_unset_fields_are_found_beside_an_any_of_an_unknown_type(proto):
    parts = [{"price": 1}, {"price": 0}]
    click = type(protobuf.plain_parser(*proto)(b""))(
        price=0, cost=0, more={"type_url": "example/Unknown"}, parts=parts, named=dict(zip("ab", parts, strict=True))
    )
    click.free["price"] = 0
    sent, unset = ["price", "free.price", "parts.0.price", "named.a.price"], ["cost", "parts.1.price", "named.b.price"]
    assert [key for key in (*sent, *unset) if has_key(protobuf.on_the_wire(click), key)] == sent


@pytest.mark.parametrize("size", [0, 1, 127, 128, 20_000])
def test_messages_read_together_as_they_do_alone(proto, size):
    parse = protobuf.plain_parser(*proto)
    click = type(parse(b""))(id=b"x" * size).SerializeToString()
    together = protobuf.read(parse, b"", messages := [click, b"", click])
    alone = [protobuf.read(parse, b"", [each])[0] for each in messages]
    assert [*map(Formats()._with_texts, together, "...")] == [*map(Formats()._with_texts, alone, "...")]
    with pytest.raises(DecodeError):
        protobuf.read(parse, b"", [click + b"\x0a\x02", b"", click])
