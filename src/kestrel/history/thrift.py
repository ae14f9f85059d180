"""Thrift's compact encoding, which Parquet's footer uses, as plain trees that survive a round trip unchanged."""

from typing import Any

TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, SET, MAP, STRUCT = range(1, 13)

Fields = dict[int, tuple[int, Any]]
"""A struct: the type and value of each field. A list's value is its items' type and the items."""


def decode(data: bytes) -> Fields:
    fields: Fields = _Decoder(data).value(STRUCT)
    return fields


class _Decoder:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    def _byte(self) -> int:
        self._at += 1
        return self._data[self._at - 1]

    def _unsigned(self) -> int:
        number = shift = 0
        while (byte := self._byte()) & 128:
            number, shift = number | (byte & 127) << shift, shift + 7
        return number | byte << shift

    def value(self, kind: int) -> Any:
        if kind in (I16, I32, I64):
            number = self._unsigned()
            return number >> 1 ^ -(number & 1)
        if kind == STRUCT:
            fields, number = {}, 0
            while head := self._byte():
                number = number + (head >> 4) if head >> 4 else self.value(I16)
                fields[number] = head & 15, None if head & 15 in (TRUE, FALSE) else self.value(head & 15)
            return fields
        if kind in (LIST, SET):
            head = self._byte()
            return head & 15, [self.value(head & 15) for _ in range(head >> 4 if head < 240 else self._unsigned())]
        size = self._unsigned() if kind == BINARY else {TRUE: 1, FALSE: 1, BYTE: 1, DOUBLE: 8}[kind]
        self._at += size
        return self._data[self._at - size : self._at]


def encode(fields: Fields) -> bytes:
    out = bytearray()
    _write(out, STRUCT, fields)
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
