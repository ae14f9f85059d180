"""Turns a topic's Avro and Protobuf messages into JSON, which is then read like any other message."""

import asyncio
import importlib.util
from base64 import b64encode
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from operator import itemgetter
from pathlib import Path

import msgspec

from kestrel.errors import Invalid
from kestrel.loading.kafka import Partition, Stretch
from kestrel.loading.messages import FRAME_BYTES, is_binary
from kestrel.loading.registry import Registry, Schema

Reader = Callable[[Sequence[bytes]], Sequence[object]]
"""Of several messages. It raises if any is damaged."""
READ_TOGETHER = 200

_encode_lines = msgspec.json.Encoder(decimal_format="number").encode_lines
_frame_of, _body_of = itemgetter(slice(FRAME_BYTES)), itemgetter(slice(FRAME_BYTES, None))


class Formats:
    def __init__(self, registry: Registry | None = None, proto: tuple[Path, str] | None = None) -> None:
        """`proto` is the file and the type of messages without framing. Without it, those are JSON."""
        self._registry = registry
        self._unframed: Reader | None = None
        self._framed: dict[bytes, Reader | None] = {}
        """By frame. None stands for JSON."""
        if proto:
            _require("protobuf", "grpc_tools")
            from kestrel.loading.protobuf import plain_reader

            self._unframed = _each(plain_reader(*proto))

    async def decode(self, stretches: dict[Partition, Stretch]) -> Invalid | None:
        """Ends each stretch before a message whose schema can't be had, so that it stays uncommitted, and says why."""
        error: Invalid | None = None
        for key, stretch in stretches.items():
            for index, message in enumerate(stretch.messages):
                if (value := message.value() or b"")[:1] != b"\0" or value[:FRAME_BYTES] in self._framed:
                    continue
                try:
                    await self._learn(value, may_ask=error is None)
                except Invalid as cause:
                    stretch.messages, stretch.following = stretch.messages[:index], message.offset() or 0
                    error = error or Invalid(f"offset {stretch.following} of {key} is not committed, since {cause}")
                    break
        if self._registry or self._unframed:
            await asyncio.to_thread(lambda: [*map(self._decode, stretches.values())])
        return error

    def content(self, value: bytes) -> str:
        """A message, for the file of rejects."""
        try:
            return self._as_json([value])[0].decode(errors="backslashreplace")
        except Exception:
            return b64encode(value).decode()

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
                self._framed[value[:FRAME_BYTES]] = await asyncio.to_thread(_reader, schema)
            except Invalid as error:
                raise Invalid(f"its schema, number {number}, can't be read: {error}") from error

    def _decode(self, stretch: Stretch) -> None:
        stretch.decoded = values = stretch.values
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
        if len(frames := {*map(_frame_of, values)}) == 1 and (read := self._framed.get(frames.pop())):
            return _lines(read([*map(_body_of, values)]))
        texts, places = [*values], defaultdict[bytes, list[int]](list)
        for index, value in enumerate(values):
            if value and value[0]:  # Protobuf has no field 0.
                places[b""].append(index)
            elif len(value) >= FRAME_BYTES:
                places[_frame_of(value)].append(index)
        for frame, own in places.items():
            if read := self._framed.get(frame) if frame else self._unframed:
                for index, text in zip(own, _lines(read([values[at][len(frame) :] for at in own])), strict=True):
                    texts[index] = text
        return texts


def _lines(values: Sequence[object]) -> list[bytes]:
    return _encode_lines(values).split(b"\n")[:-1]


def _reader(schema: Schema) -> Reader | None:
    if schema.kind == "AVRO":
        _require("avro", "fastavro")
        from kestrel.loading.avro import reader

        return reader(schema)
    if schema.kind == "PROTOBUF":
        _require("protobuf", "grpc_tools")
        from kestrel.loading.protobuf import framed_reader

        return _each(framed_reader(schema))
    if schema.kind != "JSON":
        raise Invalid(f"it is of the type {schema.kind!r}, and only Avro, Protobuf and JSON are known")
    return None


def _each(read: Callable[[bytes], object]) -> Reader:
    return lambda messages: [*map(read, messages)]


def _require(extra: str, module: str) -> None:
    if importlib.util.find_spec(module) is None:
        raise Invalid(f"this needs Kestrel's extra `{extra}`: install it, as in `pip install '.[kafka,{extra}]'`")
