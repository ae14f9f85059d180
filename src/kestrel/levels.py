"""Levels, which let a release run beside the one before it.

A cluster writes and sends only what its level allows, and the level rises only when an operator finishes an upgrade.
See `docs/upgrading.md`.
"""

from collections.abc import Iterable
from functools import cache
from typing import Any, Final, TypeVar, get_args

from msgspec import NODEFAULT, Struct
from msgspec.structs import fields

from kestrel.errors import Conflict

T = TypeVar("T")

RELEASE: Final = "0.5.0"
PREVIOUS: Final = 4
NEWEST: Final = 5
RELEASES: Final = {PREVIOUS: "0.4.0", NEWEST: "0.5.0"}
"""The first release that knows each level."""

NEW: Final = "new at the newest level"
"""Marks a field, as in `name: Annotated[int, levels.NEW] = 0`. Its default must mean what the previous level does."""

NEW_KINDS: set[type] = set()


def new(kind: type[T]) -> type[T]:
    """Marks a kind of record or message that the previous level lacks."""
    NEW_KINDS.add(kind)
    return kind


def require(level: int, what: str) -> None:
    if level < NEWEST:
        raise Conflict(
            f"{what} needs level {NEWEST}, and the cluster is at level {level}. "
            f"Once every node runs Kestrel {RELEASES[NEWEST]}, run `kestrel cluster finish-upgrade`"
        )


def novelty(value: object) -> str:
    """Names something in a record, message or checkpoint that the previous level lacks. Empty if there is nothing."""
    parts: Iterable[object] = ()
    if isinstance(value, Struct):
        if (kind := type(value)) in NEW_KINDS:
            return kind.__name__
        for name, default in new_fields(kind).items():
            if getattr(value, name) != default:
                return f"{kind.__name__}.{name}"
        parts = (getattr(value, name) for name in value.__struct_fields__)
    elif isinstance(value, dict):
        parts = value.values()
    elif isinstance(value, tuple | list | set | frozenset):
        parts = value
    return next(filter(None, (novelty(part) for part in parts if not isinstance(part, str | int | bytes))), "")


@cache
def new_fields(kind: Any) -> dict[str, Any]:
    """The defaults of the fields that are marked `NEW`."""
    return {
        field.name: field.default_factory() if field.default is NODEFAULT else field.default
        for field in fields(kind)
        if NEW in get_args(field.type)
    }
