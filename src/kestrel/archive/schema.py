"""The archive's columns. An event's `id` and `ip` each become a binary column, and a text one for other forms."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.archive import _kernels
from kestrel.archive.series import Integers
from kestrel.counting.columns import SCHEMA as EVENT_SCHEMA
from kestrel.counting.columns import Columns, TimedColumns
from kestrel.counting.text import Mask, Text
from kestrel.counting.types import Types

_CODED = pa.dictionary(pa.int32(), pa.string())
SCHEMA = pa.schema(
    [
        pa.field("position", pa.int64(), nullable=False),
        pa.field("duplicate", pa.bool_(), nullable=False),
        pa.field("id_uuid", pa.binary(16)),
        pa.field("id_text", pa.string()),
        pa.field("type", _CODED, nullable=False),
        pa.field("advertiser", _CODED, nullable=False),
        pa.field("campaign", _CODED, nullable=False),
        pa.field("time", pa.int64(), nullable=False),
        pa.field("user", pa.string()),
        pa.field("ip_v4", pa.uint32()),
        pa.field("ip_text", pa.string()),
        pa.field("user_agent", _CODED),
        pa.field("publisher", _CODED),
        pa.field("server", _CODED),
        pa.field("extra", pa.string()),
    ]
)
DICTIONARIES = [field.name for field in SCHEMA if field.type == _CODED]
EVENT_FIELDS = tuple(EVENT_SCHEMA.names)


@dataclass(frozen=True)
class _Packing:
    binary: str
    text: str
    longest_text: int
    pack_column: Callable[..., None]
    unpack_column: Callable[..., None]

    @property
    def width(self) -> int:
        return int(SCHEMA.field(self.binary).type.byte_width)

    def array(self, values: NDArray[np.uint8], packed: Mask) -> pa.Array:
        """The binary column, from what `pack_column` wrote."""
        buffers = [validity(packed), pa.py_buffer(values)]
        return pa.Array.from_buffers(SCHEMA.field(self.binary).type, len(packed), buffers)

    def pack(self, text: pa.Array) -> dict[str, pa.Array]:
        values, packed = np.empty((len(text), self.width), np.uint8), np.empty(len(text), np.bool_)
        self.pack_column(Text.from_arrow(text), values, packed)
        return {self.binary: self.array(values, packed), self.text: pc.if_else(packed, None, text)}

    def unpack(self, stored: Callable[[str], pa.Array]) -> pa.Array:
        binary = stored(self.binary)
        count = len(binary)
        if binary.null_count == count:
            return stored(self.text)
        width = binary.type.byte_width
        offsets, data = pa.allocate_buffer(4 * count + 4), pa.allocate_buffer(count * self.longest_text + 1)
        self.unpack_column(binary.buffers()[1].slice(binary.offset * width, count * width), offsets, data)
        text = pa.Array.from_buffers(pa.string(), count, [None, offsets, data])
        return pc.if_else(binary.is_valid(), text, stored(self.text)) if binary.null_count else text


PACKED = {
    "id": _Packing("id_uuid", "id_text", 36, _kernels.pack_uuids, _kernels.unpack_uuids),
    "ip": _Packing("ip_v4", "ip_text", 15, _kernels.pack_ips, _kernels.unpack_ips),
}


def validity(present: Mask | None) -> pa.Buffer | None:
    return None if present is None or present.all() else pa.py_buffer(np.packbits(present, bitorder="little"))


def whole(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


class Fields:
    """Event fields, each made from its stored columns when it is first asked for."""

    def __init__(self, stored: Callable[[str], pa.Array]) -> None:
        self.stored = cache(stored)
        self._texts: dict[str, Text] = {}

    def array(self, field: str) -> pa.Array:
        return PACKED[field].unpack(self.stored) if field in PACKED else self.stored(field)

    def text(self, field: str) -> Text:
        if field not in self._texts:
            self._texts[field] = Text.from_arrow(self.array(field))
        return self._texts[field]

    def columns(
        self,
        time: Callable[[], Integers],
        minute: Integers | None,
        click: Mask,
        types: Types | None,
        span: tuple[int, int] | None = None,
    ) -> Columns:
        rest = click, self.text, span, self._ipv4, lambda: self.stored("position").to_numpy(), (), types
        return TimedColumns(time, None, *rest) if minute is None else Columns(time, minute, *rest)

    def _ipv4(self) -> NDArray[np.uint32] | None:
        addresses = self.stored("ip_v4")
        return None if addresses.null_count else np.asarray(addresses.to_numpy())
