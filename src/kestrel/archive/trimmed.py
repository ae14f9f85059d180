"""Keeps stored arrays as short as the previous level wrote them, unless they use a new field."""

from functools import cache

from msgspec import Struct
from msgspec.structs import astuple

from kestrel import levels

_LEAVES = frozenset((str, int, bool, bytes, type(None)))


def trimmed(value: object) -> object:
    """For an encoder: the value, in which array-like structs lack their last fields where those are new and unused."""
    if isinstance(value, Struct):
        if not value.__struct_config__.array_like:
            return value
        fields = astuple(value)
        for default in _new_defaults(type(value)):
            if fields[-1] != default:
                break
            fields = fields[:-1]
        value = fields
    if isinstance(value, tuple | list):
        return value if _LEAVES.issuperset(map(type, value)) else [*map(trimmed, value)]
    return {key: trimmed(each) for key, each in value.items()} if isinstance(value, dict) else value


@cache
def _new_defaults(kind: type) -> list[object]:
    return [*levels.new_fields(kind).values()][::-1]
