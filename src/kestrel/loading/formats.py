"""Turns a topic's Avro and Protobuf messages into JSON, which is then read like any other message."""

import asyncio
import importlib.util
from base64 import b64encode
from collections.abc import Callable
from pathlib import Path

import msgspec

from kestrel.errors import Invalid
from kestrel.loading.kafka import Partition, Stretch
from kestrel.loading.messages import FRAME_BYTES, is_binary
from kestrel.loading.registry import Registry, Schema

Reader = Callable[[bytes], object]
"""It raises for a damaged message."""

_encode = msgspec.json.Encoder(decimal_format="number").encode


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

            self._unframed = plain_reader(*proto)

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
            return self._as_json(value).decode(errors="backslashreplace")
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
        stretch.decoded = []
        for index, message in enumerate(stretch.messages):
            try:
                stretch.decoded.append(self._as_json(message.value() or b""))
            except Exception as error:  # The libraries raise whatever damaged bytes lead to.
                stretch.decoded.append(b"")
                cause = f"{type(error).__name__}: {error}"[:200]
                stretch.flaws[index] = f"the message does not fit its schema ({cause}); its content is in Base64"

    def _as_json(self, value: bytes) -> bytes:
        if read := self._framed.get(value[:FRAME_BYTES]):
            return _encode(read(value[FRAME_BYTES:]))
        if self._unframed and value and value[0]:  # Protobuf has no field 0.
            return _encode(self._unframed(value))
        return value


def _reader(schema: Schema) -> Reader | None:
    if schema.kind == "AVRO":
        _require("avro", "fastavro")
        from kestrel.loading.avro import reader

        return reader(schema)
    if schema.kind == "PROTOBUF":
        _require("protobuf", "grpc_tools")
        from kestrel.loading.protobuf import framed_reader

        return framed_reader(schema)
    if schema.kind != "JSON":
        raise Invalid(f"it is of the type {schema.kind!r}, and only Avro, Protobuf and JSON are known")
    return None


def _require(extra: str, module: str) -> None:
    if importlib.util.find_spec(module) is None:
        raise Invalid(f"this needs Kestrel's extra `{extra}`: install it, as in `pip install '.[kafka,{extra}]'`")
