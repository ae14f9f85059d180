"""Thrift's compact encoding, which Parquet's footer uses, as plain trees that survive a round trip unchanged."""

from typing import Any

from kestrel.archive import _kernels

TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, SET, MAP, STRUCT = range(1, 13)

Fields = dict[int, tuple[int, Any]]
"""A struct: the type and value of each field. A list's value is its items' type and the items."""
Wanted = dict[int, Any] | None
"""The fields to decode, each with what is wanted of it or of its items. None stands for everything."""


def decode(data: bytes, wanted: Wanted = None) -> Fields:
    """Raises `ValueError` unless the data begins with a struct."""
    return _kernels.read_struct(data, wanted)[0]


def items(fields: Fields, number: int) -> list[Fields]:
    """Of a field that is a list of structs."""
    _, (_, structs) = fields[number]
    return list(structs)


def encode(fields: Fields) -> bytes:
    out = bytearray()
    _write(out, STRUCT, fields)
    return bytes(out)


def unsigned(number: int) -> bytes:
    _write_unsigned(out := bytearray(), number)
    return bytes(out)


def _write_unsigned(out: bytearray, number: int) -> None:
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    out.append(number)


def _write(out: bytearray, kind: int, value: Any) -> None:
    if kind in (I16, I32, I64):
        _write_unsigned(out, value << 1 ^ value >> 63)
    elif kind == STRUCT:
        previous = 0
        for number, (field_kind, field) in sorted(value.items()):
            near = number - previous < 16
            out.append((number - previous) << 4 | field_kind if near else field_kind)
            if not near:
                _write(out, I16, number)
            if field is not None:
                _write(out, field_kind, field)
            previous = number
        out.append(0)
    elif kind in (LIST, SET):
        item_kind, items = value
        out.append(min(len(items), 15) << 4 | item_kind)
        if len(items) >= 15:
            _write_unsigned(out, len(items))
        for item in items:
            _write(out, item_kind, item)
    else:
        if kind == BINARY:
            _write_unsigned(out, len(value))
        out += value
