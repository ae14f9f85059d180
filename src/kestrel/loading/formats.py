"""Turns a topic's Avro and Protobuf messages into JSON, which is then read like any other message."""

import asyncio
import importlib.util
from base64 import b64encode
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, partial
from operator import itemgetter
from pathlib import Path
from typing import Any, cast

import msgspec

from kestrel.errors import Invalid
from kestrel.loading.kafka import Partition, Stretch
from kestrel.loading.mapping import FIELDS, Mapping
from kestrel.loading.messages import FRAME_BYTES, is_binary
from kestrel.loading.paths import has_key
from kestrel.loading.registry import Registry, Schema
from kestrel.loading.rows import column_key, shown
from kestrel.loading.values import Binary, field_text, kept_text

Reader = Callable[[Sequence[bytes]], Sequence[object]]
"""Of several messages. It raises if any is damaged."""
READ_TOGETHER = 64
"""More messages would not stay in the processor's cache."""

_encode_lines = msgspec.json.Encoder(decimal_format="number").encode_lines
_frame_of, _body_of = itemgetter(slice(FRAME_BYTES)), itemgetter(slice(FRAME_BYTES, None))


class Formats:
    def __init__(
        self, registry: Registry | None = None, proto: tuple[Path, str] | None = None, mapping: Mapping | None = None
    ) -> None:
        """`proto` is the file and the type of messages without framing. Without it, those are JSON."""
        self._registry, self.may_be_binary = registry, bool(registry or proto)
        self._readers: dict[bytes, Reader | None] = {}
        """By frame, which is empty for messages without one. None stands for JSON."""
        self.parsers: dict[bytes, Callable[[bytes], Any]] = {}
        """The same for Protobuf's own objects."""
        own = ((name, keys) for name, keys in (mapping or Mapping()).sources.items() if name in FIELDS)
        self._fields = {f".{key}{item}": name for name, keys in own for key in keys for item in ("", ".0")}
        """By path, the field that a value goes to."""
        if proto:
            self._readers[b""] = self._protobuf_reader(b"", _library("protobuf").plain_parser(*proto))

    async def decode(self, stretches: dict[Partition, Stretch]) -> Invalid | None:
        """Ends each stretch before a message whose schema can't be had, so that it stays uncommitted, and says why."""
        error: Invalid | None = None
        for key, stretch in stretches.items():
            is_known = all(frame[:1] != b"\0" for frame in {*map(_frame_of, stretch.values)} - self._readers.keys())
            for index, value in enumerate(() if is_known else stretch.values):
                if value[:FRAME_BYTES] in self._readers or value[:1] != b"\0":
                    continue
                try:
                    await self._learn(value, may_ask=error is None)
                except Invalid as cause:
                    stretch.following = stretch.messages[index].offset() or 0
                    del stretch.messages[index:], stretch.values[index:]
                    error = error or Invalid(f"offset {stretch.following} of {key} is not committed, since {cause}")
                    break
        if self.may_be_binary:
            await asyncio.to_thread(lambda: [*map(self._decode, stretches.values())])
        return error

    def content(self, value: bytes) -> str:
        """A message, for the file of rejects."""
        try:
            return self._as_json([value])[0].decode(errors="backslashreplace")
        except Exception:
            return b64encode(value).decode()

    def is_unset(self, messages: Sequence[Any], index: int, key: str) -> bool:
        """Whether that one is a Protobuf message which leaves this key out."""
        value = messages[index].value()
        parse = self.parsers.get(frame := b"" if value[0] else _frame_of(value))
        return parse is not None and not has_key(_library("protobuf").on_the_wire(parse(value[len(frame) :])), key)

    async def _learn(self, value: bytes, may_ask: bool) -> None:
        if self._registry is None:
            if is_binary(value):
                raise Invalid("it has a schema registry's framing around Avro or Protobuf; pass --schema-registry URL")
        elif len(value) >= FRAME_BYTES:
            number = int.from_bytes(value[1:FRAME_BYTES])
            try:
                if not may_ask:
                    raise Invalid("an earlier one could not")
                schema = await self._registry.schema(number)
                self._readers[_frame_of(value)] = await asyncio.to_thread(self._reader, _frame_of(value), schema)
            except Invalid as error:
                raise Invalid(f"its schema, number {number}, can't be read: {error}") from error

    def _decode(self, stretch: Stretch) -> None:
        values = stretch.values
        for at in range(0, len(values), READ_TOGETHER):
            with suppress(Exception):  # The libraries raise whatever damaged bytes lead to.
                values[at : at + READ_TOGETHER] = self._as_json(values[at : at + READ_TOGETHER])
                continue
            for index in range(at, min(at + READ_TOGETHER, len(values))):
                try:
                    [values[index]] = self._as_json([values[index]])
                except Exception as error:
                    values[index], cause = b"", f"{type(error).__name__}: {error}"[:200]
                    stretch.flaws[index] = f"the message does not fit its schema ({cause}); its content is in Base64"

    def _as_json(self, values: list[bytes]) -> list[bytes]:
        if len(frames := {*map(_frame_of, values)}) == 1 and values[0] and (read := self._readers.get(min(frames))):
            return self._lines(read([*map(_body_of, values)]))
        texts, places = [*values], defaultdict[bytes, list[int]](list)
        for index, value in enumerate(values):
            if value and value[0]:  # Protobuf has no field 0.
                places[b""].append(index)
            elif len(value) >= FRAME_BYTES:
                places[_frame_of(value)].append(index)
        for frame, own in places.items():
            if read := self._readers.get(frame):
                for index, text in zip(own, self._lines(read([values[at][len(frame) :] for at in own])), strict=True):
                    texts[index] = text
        return texts

    def _lines(self, values: Sequence[object]) -> list[bytes]:
        with suppress(TypeError):  # Only a `Binary` raises it.
            return _encode_lines(values).split(b"\n")[:-1]
        return _encode_lines([self._with_texts(each, "") for each in values]).split(b"\n")[:-1]

    def _with_texts(self, value: object, path: str) -> object:
        """Bytes are read as Parquet's are, by the field that they go to."""
        if isinstance(value, msgspec.Struct):
            value = dict(zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True))
        if isinstance(value, dict):
            members = (each for each in value.items() if each[1] is not msgspec.UNSET)
            return {key: self._with_texts(each, f"{path}.{column_key(key)}") for key, each in members}
        if isinstance(value, list):
            return [self._with_texts(each, path and f"{path}.{at}") for at, each in enumerate(value)]
        if not isinstance(value, Binary):
            return value
        read = partial(field_text, self._fields[path]) if path in self._fields else kept_text
        if (text := read(value.raw, value.is_fixed)) is None:
            raise ValueError(f"{self._fields[path]} {shown(value.raw)} is not UTF-8 text")
        # A binary number may happen to be UTF-8. Trimming it as text would merge it with its neighbours.
        return value.raw.hex() if self._fields.get(path) in ("id", "user") and text != text.strip() else text

    def _reader(self, frame: bytes, schema: Schema) -> Reader | None:
        if schema.kind == "AVRO":
            return cast(Reader, _library("avro").reader(schema))
        if schema.kind == "PROTOBUF":
            return self._protobuf_reader(frame, _library("protobuf").framed_parser(schema))
        if schema.kind != "JSON":
            raise Invalid(f"it is of the type {schema.kind!r}, and only Avro, Protobuf and JSON are known")
        return None

    def _protobuf_reader(self, frame: bytes, parse: Callable[[bytes], Any]) -> Reader:
        self.parsers[frame] = parse
        return partial(_library("protobuf").read, parse, b"\0" if frame else b"")


@cache
def _library(extra: str) -> Any:
    if importlib.util.find_spec({"avro": "fastavro", "protobuf": "grpc_tools"}[extra]) is None:
        raise Invalid(f"this needs Kestrel's extra `{extra}`: install it, as in `pip install '.[kafka,{extra}]'`")
    return importlib.import_module(f"kestrel.loading.{extra}")
