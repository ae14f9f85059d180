"""Turns columns into JSON objects, a whole column at a time."""

from collections.abc import Iterable
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading.rows import bytes_of, layout_of

_encoder = msgspec.json.Encoder(decimal_format="number", enc_hook=str)


def dumps(value: Any) -> str:
    return _encoder.encode(value).decode()


def objects(members: Iterable[tuple[str, pa.Array]], rest: pa.Array | None) -> pa.Array:
    """One line of JSON for each row. Null values are left out, except that the first member must have none."""
    pieces: list[Any] = []
    for name, column in members:
        if column.null_count == len(column) and pieces:
            continue
        quote, values = _values(column)
        member = [f"{',' if pieces else '{'}{dumps(name)}:{quote}", values, quote]
        if values.null_count:
            member = [_join(member)]
        elif pieces and isinstance(pieces[-1], str):
            member[0] = pieces.pop() + member[0]
        pieces += member
    if rest is not None:
        pieces.append(rest)
    return _join([*pieces, "}\n"], null_handling="replace")


def _join(pieces: list[Any], null_handling: str = "emit_null") -> pa.Array:
    # Arrow takes longer to infer a constant's type than to join a small batch.
    typed = (pa.scalar(piece, pa.string()) if isinstance(piece, str) else piece for piece in [*pieces, ""])
    return pc.binary_join_element_wise(*typed, null_handling=null_handling)


def _values(column: pa.Array) -> tuple[str, pa.Array]:
    """The values as JSON, and the quote that goes around each."""
    kind = column.type
    if pa.types.is_string(kind):
        return '"', _escaped(column)
    if is_fraction(kind) or pa.types.is_integer(kind) or pa.types.is_boolean(kind):
        return "", numbers(column)
    if pa.types.is_temporal(kind):
        return '"', column.cast(pa.string())
    return "", pa.array([None if value is None else dumps(value) for value in column.to_pylist()], pa.string())


def is_fraction(kind: pa.DataType) -> bool:
    return bool(pa.types.is_floating(kind) or pa.types.is_decimal(kind))


def numbers(column: pa.Array) -> pa.Array:
    """A float gets the fewest digits that tell it from others of its width. One that is not finite becomes null."""
    text = column.cast(pa.string())
    return pc.if_else(pc.is_finite(column), text, None) if pa.types.is_floating(column.type) else text


def _escaped(text: pa.Array) -> pa.Array:
    data, codes = bytes_of(text), b'\\"'  # Backslashes are doubled before new ones come in.
    codes += bytes(range(0x20)) if layout_of(text)[1].min(initial=0x20) < 0x20 else b""
    for code in filter(data.__contains__, codes):
        text = pc.replace_substring(text, chr(code), dumps(chr(code))[1:-1])
    return text
