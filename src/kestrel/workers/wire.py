"""Jobs and replies on a worker's pipes: a pickle, and after it the `PickleBuffer`s of bytes that it holds.

Those are never joined or copied, so that a large job or reply crosses a node's loop in small steps.
"""

import asyncio
import copyreg
import io
import pickle
import struct
from types import SimpleNamespace
from typing import IO, Any

from msgspec import UNSET, UnsetType

_NUMBER = struct.Struct("<Q")
_WHOLE_BYTES, _PART_BYTES = 16 << 20, 64 << 10


def _unset() -> UnsetType:
    return UNSET


# UNSET, which most jobs' settings hold, names no module, so pickle would search all of them: 0.1 to 0.5 ms each time.
copyreg.pickle(UnsetType, lambda _: (_unset, ()))


class _Parting(pickle.Pickler):
    def persistent_id(self, value: object) -> pickle.PickleBuffer | None:
        return pickle.PickleBuffer(value) if type(value) is bytes and len(value) >= _PART_BYTES else None


class _Joining(pickle.Unpickler):
    def persistent_load(self, part: bytes) -> bytes:
        return part


def pack_reply(value: object) -> list[bytes]:
    """In a large one, all long bytes are parts of their own. That takes a call of Python for each object."""
    parts = pack(value)
    return pack(value, _Parting) if _NUMBER.unpack(parts[1])[0] > _WHOLE_BYTES else parts


def pack(value: object, pickler: type[pickle.Pickler] = pickle.Pickler) -> list[bytes]:
    parts: list[bytes] = []

    def stays_inside(buffer: pickle.PickleBuffer) -> bool:
        if isinstance(data := memoryview(buffer).obj, bytes):
            parts.extend((_NUMBER.pack(len(data)), data))
        return not isinstance(data, bytes)

    pickled: list[bytes] = []  # A pickler hands large bytes to its file as they are.
    pickler(SimpleNamespace(write=pickled.append), protocol=5, buffer_callback=stays_inside).dump(value)
    sizes = 1 + len(parts) // 2, sum(memoryview(piece).nbytes for piece in pickled)
    return [*map(_NUMBER.pack, sizes), *(each if type(each) is bytes else bytes(each) for each in pickled), *parts]


def unpack(parts: list[bytes]) -> Any:
    return _Joining(io.BytesIO(parts[0]), buffers=parts[1:]).load()


def read(pipe: IO[bytes]) -> list[bytes]:
    """Empty at the pipe's end."""

    def number() -> int:
        return int.from_bytes(pipe.read(_NUMBER.size), "little")

    return [pipe.read(number()) for _ in range(number())]


async def receive(pipe: asyncio.StreamReader) -> list[bytes]:
    async def number() -> int:
        return int.from_bytes(await pipe.readexactly(_NUMBER.size), "little")

    return [await pipe.readexactly(await number()) for _ in range(await number())]
