"""Reads Avro messages with fastavro."""

import json
import secrets
from collections.abc import Callable, Sequence
from functools import lru_cache
from io import BytesIO
from itertools import chain
from typing import Any

import fastavro
import numpy as np
from fastavro.read import LOGICAL_READERS

from kestrel.errors import Invalid
from kestrel.loading.registry import Schema
from kestrel.loading.values import Binary, as_written

_SECRET = secrets.token_hex(16)
LOGICAL_READERS.update(
    {
        "float-plain": lambda value, *_: as_written(value),
        "bytes-plain": lambda value, *_: Binary(value),
        "fixed-plain": lambda value, *_: Binary(value, is_fixed=True),
        "long-timestamp-nanos": lambda value, *_: f"{np.datetime64(value, 'ns')}Z",
        "long-local-timestamp-nanos": lambda value, *_: str(np.datetime64(value, "ns")),
    }
)


def reader(schema: Schema) -> Callable[[Sequence[bytes]], Sequence[object]]:
    """What it gives reads several messages, and raises if any is damaged."""
    named: dict[str, Any] = {}
    try:
        *_, parsed = (
            fastavro.parse_schema(_adjusted(json.loads(text)), named)
            for text in (*schema.references.values(), schema.text)
        )
    except Exception as error:  # fastavro raises whatever a malformed schema leads to.
        raise Invalid(f"it is not a valid Avro schema: {type(error).__name__}: {error}") from error
    read_one, read_map = _reader(parsed, named), _reader({"type": "map", "values": parsed}, named)

    def read(messages: Sequence[bytes]) -> Sequence[object]:
        """One call reads them as the values of a map, which saves a quarter of the decoding.

        No message can hold a secret key. So if all keys come back, each message has ended exactly at the next one.
        """
        if len(messages) == 1:
            return [read_one(messages[0])]
        keys, opening, written = _keys(len(messages) + 1)
        entries = zip(written, [*messages, messages[0]], strict=True)
        found = read_map(b"".join([opening, *chain.from_iterable(entries), b"\0"]))
        if [*found] != keys:
            raise ValueError("a message does not end where its value does")
        return [*found.values()][:-1]

    return read


@lru_cache(16)
def _keys(count: int) -> tuple[list[str], bytes, list[bytes]]:
    """Different secret keys for a map. Also their number, and each of them, as Avro."""
    keys = [f"{_SECRET}{number}" for number in range(count)]
    fastavro.schemaless_writer(opening := BytesIO(), "long", count)
    return keys, opening.getvalue(), [b"%c%b" % (2 * len(key), key.encode()) for key in keys]


def _reader(parsed: Any, named: dict[str, Any]) -> Callable[[bytes], Any]:
    # Only a record remembers the named types, and a record of one field has that field's bytes.
    wrapper = {"type": "record", "name": "kestrel.Message", "fields": [{"name": "value", "type": "null"}]}
    record: Any = fastavro.parse_schema(wrapper, {**named})
    record["fields"][0]["type"] = parsed

    def read(data: bytes) -> Any:
        found: Any = fastavro.schemaless_reader(stream := BytesIO(data), record)
        if stream.read(1):
            raise ValueError("it goes on after the end of its value")
        return found["value"]

    return read


def _adjusted(schema: Any) -> Any:
    """So that the library yields plain values. It would respell a UUID, and widen a `float` to 0.100000001."""
    match schema:
        case "float" | "bytes":
            return {"type": schema, "logicalType": "plain"}
        case {"type": "float" | "bytes" | "fixed" | "string"} if schema.get("logicalType") != "decimal":
            return schema | {"logicalType": "plain"}
        case list():
            return [_adjusted(each) for each in schema]
        case {"type": "long", "logicalType": "timestamp-millis"}:
            return "long"
        case {"fields": fields}:
            return schema | {"fields": [{"name": each["name"], "type": _adjusted(each["type"])} for each in fields]}
        case dict():
            return schema | {key: _adjusted(schema[key]) for key in ("items", "values") if key in schema}
    return schema
