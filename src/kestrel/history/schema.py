"""The archive's columns. An event's `id` and `ip` each become a binary column, and a text one for other forms."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.history import _pack

SCHEMA = pa.schema(
    [
        pa.field("position", pa.int64(), nullable=False),
        pa.field("duplicate", pa.bool_(), nullable=False),
        pa.field("id_uuid", pa.binary(16)),
        pa.field("id_text", pa.string()),
        pa.field("type", pa.string(), nullable=False),
        pa.field("advertiser", pa.string(), nullable=False),
        pa.field("campaign", pa.string(), nullable=False),
        pa.field("time", pa.int64(), nullable=False),
        pa.field("user", pa.string()),
        pa.field("ip_v4", pa.uint32()),
        pa.field("ip_text", pa.string()),
        pa.field("user_agent", pa.string()),
        pa.field("publisher", pa.string()),
        pa.field("server", pa.string()),
        pa.field("extra", pa.string()),
    ]
)
DICTIONARIES = ["type", "advertiser", "campaign", "user_agent", "publisher", "server"]
REQUIRED_FIELDS = ("id", "type", "advertiser", "campaign", "time")
EVENT_FIELDS = (*REQUIRED_FIELDS, "user", "ip", "user_agent", "publisher", "server", "extra")


@dataclass(frozen=True)
class _Packing:
    binary: str
    text: str
    longest_text: int
    pack_column: Callable[..., None]
    unpack_column: Callable[..., None]

    def pack(self, text: pa.Array) -> dict[str, pa.Array]:
        kind, count = SCHEMA.field(self.binary).type, len(text)
        values, packed = pa.allocate_buffer(count * kind.byte_width), np.empty(count, np.bool_)
        _, offsets, data = text.buffers()
        self.pack_column(offsets[4 * text.offset :], data, values, packed)
        if packed.all() and not text.null_count:
            return {self.binary: pa.Array.from_buffers(kind, count, [None, values]), self.text: pa.nulls(count, "str")}
        is_packed = pc.and_(pa.array(packed), text.is_valid())
        binary = pa.Array.from_buffers(kind, count, [is_packed.buffers()[1], values])
        return {self.binary: binary, self.text: pc.if_else(is_packed, None, text)}

    def unpack(self, table: pa.Table) -> pa.Array:
        binary, count = whole(table[self.binary]), len(table)
        if binary.null_count == count:
            return table[self.text]
        width = binary.type.byte_width
        offsets, data = pa.allocate_buffer(4 * count + 4), pa.allocate_buffer(count * self.longest_text + 1)
        self.unpack_column(binary.buffers()[1].slice(binary.offset * width, count * width), offsets, data)
        text = pa.Array.from_buffers(pa.string(), count, [None, offsets, data])
        return pc.if_else(binary.is_valid(), text, table[self.text]) if binary.null_count else text


PACKED = {
    "id": _Packing("id_uuid", "id_text", 36, _pack.pack_uuids, _pack.unpack_uuids),
    "ip": _Packing("ip_v4", "ip_text", 15, _pack.pack_ips, _pack.unpack_ips),
}


def whole(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def stored_names(fields: Iterable[str]) -> list[str]:
    """The columns that hold these fields."""
    names = ((PACKED[field].binary, PACKED[field].text) if field in PACKED else (field,) for field in fields)
    return list(dict.fromkeys(name for each in names for name in each))


def pack(events: pa.Table) -> pa.Table:
    """From `EVENT_FIELDS`, `position` and `duplicate` to the archive's columns."""
    columns = dict(zip(events.column_names, events.columns, strict=True))
    for field, packing in PACKED.items():
        columns |= packing.pack(whole(events[field].cast(pa.string())))
    return pa.table([columns[name] for name in SCHEMA.names], schema=SCHEMA)


def unpack(stored: pa.Table) -> pa.Table:
    """The inverse of `pack`, for whichever columns were read."""
    for field, packing in PACKED.items():
        if packing.binary in stored.column_names:
            stored = stored.append_column(field, packing.unpack(stored)).drop_columns([packing.binary, packing.text])
    return stored


def plain(table: pa.Table) -> pa.Table:
    """Without dictionaries, so that tables from different row groups can be joined."""
    columns = (column.cast(pa.string()) if pa.types.is_dictionary(column.type) else column for column in table.columns)
    return pa.table(list(columns), names=table.column_names)
