"""Follows a path such as `imp.0.tagid` into a JSON object or a nested column. Its steps are spelled loosely."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading.rows import column_key, mask_of


class Ambiguous(ValueError):
    pass


def name_for(key: str, record: dict[str, Any]) -> str | None:
    """The object's spelling of a key. The exact one wins over loose ones."""
    names = [key] if key in record else [name for name in record if column_key(name) == column_key(key)]
    if len(names) > 1:
        raise Ambiguous(f"{key} appears twice; send it once")
    return names[0] if names else None


def in_json(value: Any, path: str) -> Any:
    """Raises `LookupError` if nothing is there, not even null."""
    for step in path.split("."):
        if isinstance(value, list) and step.isdecimal():
            value = value[int(step)]
        elif isinstance(value, dict) and (name := name_for(step, value)) is not None:
            value = value[name]
        else:
            raise KeyError(step)
    return value


def in_column(column: pa.Array, steps: list[str]) -> pa.Array:
    """Raises `LookupError` if the column's type has no such path."""
    for step in steps:
        kind = column.type
        if pa.types.is_struct(kind) and (name := name_for(step, dict.fromkeys(kind.names))) is not None:
            column = pc.struct_field(column, [name])
        elif pa.types.is_map(kind):
            keys = [key for key in column.keys.unique() if column_key(str(key)) == column_key(step)]
            found = [pc.map_lookup(column, key, "first") for key in keys]
            column = pc.coalesce(*found) if found else pa.nulls(len(column), kind.item_type)
        elif is_list(kind) and step.isdecimal():
            column = element(column, int(step))
        else:
            raise KeyError(step)
    return column


def is_list(kind: pa.DataType) -> bool:
    return bool(pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_fixed_size_list(kind))


def element(lists: pa.Array, index: int) -> pa.Array:
    """Null where a list is too short."""
    lists, index = lists.cast(pa.large_list(lists.type.value_type)), min(index, 2**31)
    is_there = mask_of(pc.greater(pc.list_value_length(lists), index))
    return lists.values.take(pa.array(lists.offsets.to_numpy()[:-1] + index, mask=np.logical_not(is_there)))
