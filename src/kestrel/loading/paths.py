"""Follows a path such as `imp.0.tagid` into a JSON object or a nested column. Its steps are spelled loosely."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading.rows import column_key, mask_of


def has_key(value: Any, path: str) -> bool:
    """Whether parsed JSON has anything there, even null. A path can also be one member's name, dots and all."""
    step, _, below = path.partition(".")
    members = value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else ()
    keyed = ((column_key(str(name)), each) for name, each in members)
    return any(key == column_key(path) or (key == column_key(step) and has_key(each, below)) for key, each in keyed)


def in_column(column: pa.Array, steps: list[str]) -> pa.Array:
    """Raises `LookupError` if the column's type has no such path, or several. The exact spelling wins."""
    for step in steps:
        kind = column.type
        if pa.types.is_struct(kind):
            names = (
                [step] if step in kind.names else [name for name in kind.names if column_key(name) == column_key(step)]
            )
            if len(names) != 1:
                raise KeyError(step)
            column = pc.struct_field(column, names)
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
