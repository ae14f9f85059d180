"""Reads Avro messages with fastavro."""

import json
from collections.abc import Callable
from io import BytesIO
from typing import Any

import fastavro
from fastavro.read import LOGICAL_READERS

from kestrel.errors import Invalid
from kestrel.loading.floats import as_written
from kestrel.loading.registry import Schema

_FLOAT = {"type": "float", "logicalType": "as-written"}
LOGICAL_READERS["float-as-written"] = lambda value, *_: as_written(value)


def reader(schema: Schema) -> Callable[[bytes], object]:
    named: dict[str, Any] = {}
    try:
        *_, parsed = (
            fastavro.parse_schema(_adjusted(json.loads(text)), named)
            for text in (*schema.references.values(), schema.text)
        )
    except Exception as error:  # fastavro raises whatever a malformed schema leads to.
        raise Invalid(f"it is not a valid Avro schema: {type(error).__name__}: {error}") from error
    if not isinstance(parsed, dict) or "__fastavro_parsed" not in parsed:
        # Only a record remembers the named types, and a record of one field has that field's bytes.
        wrapper = {"type": "record", "name": "kestrel.Message", "fields": [{"name": "value", "type": "null"}]}
        record: Any = fastavro.parse_schema(wrapper, named)
        record["fields"][0]["type"] = parsed
        read = _reader(record)
        return lambda data: read(data)["value"]
    return _reader(parsed)


def _reader(parsed: Any) -> Callable[[bytes], Any]:
    def read(data: bytes) -> Any:
        value = fastavro.schemaless_reader(stream := BytesIO(data), parsed)
        if stream.read(1):
            raise ValueError("it goes on after the end of its value")
        return value

    return read


def _adjusted(schema: Any) -> Any:
    """So that a `float` is read as it was written, and epoch milliseconds stay a number."""
    match schema:
        case "float" | {"type": "float"}:
            return _FLOAT
        case list():
            return [_adjusted(each) for each in schema]
        case {"type": "long", "logicalType": "timestamp-millis"}:
            return "long"
        case {"fields": fields}:
            return schema | {"fields": [{"name": each["name"], "type": _adjusted(each["type"])} for each in fields]}
        case dict():
            return schema | {key: _adjusted(schema[key]) for key in ("items", "values") if key in schema}
    return schema
