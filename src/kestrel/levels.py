"""Levels, which let a release run beside the previous one.

A cluster writes and sends only what its level allows, and the level rises only when an operator finishes an upgrade.
See `docs/upgrading.md`.
"""

from collections.abc import Callable, Iterable
from functools import cache
from typing import Any, Final, NamedTuple, TypeVar, get_args

from msgspec import NODEFAULT, UNSET, Struct
from msgspec.structs import asdict, fields, replace

from kestrel.errors import Conflict

T = TypeVar("T")

RELEASE: Final = "0.8.0"
RELEASES: Final = {4: "0.4.0", 5: "0.5.0", 6: "0.6.0", 7: "0.7.0", 8: "0.8.0"}
"""The first release that knows each level."""
OLDEST: Final = min(RELEASES)
"""Whatever states no level has this one."""
PREVIOUS: Final = 7
"""The lowest that is written or sent. Older clusters and logs rise to it first, and older nodes are refused."""
NEWEST: Final = max(RELEASES)
"""Only the code of upgrades may use this, as `pyproject.toml` enforces. Behaviour goes by the number of its level."""
_LEAVES = frozenset((str, int, bool, bytes, type(None)))


class Since(NamedTuple):
    """Marks a field, as in `name: Annotated[int, levels.Since(8)] = 0`. Its default must mean what lower levels do.

    Marks of levels up to `PREVIOUS` remain only where stored bytes are compared, and so must stay as they were.
    """

    level: int
    ignorable: bool = False
    """For a message: an older node may be sent any value, since it does right to ignore the field."""


KINDS: dict[type, int] = {}
"""The level that added each kind of record or message."""


def since(level: int) -> Callable[[type[T]], type[T]]:
    """Marks a kind of record or message with the level that added it."""

    def mark(kind: type[T]) -> type[T]:
        KINDS[kind] = level
        return kind

    return mark


def require(level: int, what: str, needed: int) -> None:
    if level < needed:
        raise Conflict(
            f"{what} needs level {needed}, and the cluster is at level {level}. "
            f"Once every node runs Kestrel {RELEASES[NEWEST]}, run `kestrel cluster finish-upgrade`"
        )


def check_known(value: object, level: int, doing: str) -> None:
    """Raises if the value holds anything that the level lacks."""
    if name := novelty(value, level):
        needed = next(each for each in range(level + 1, NEWEST + 1) if not novelty(value, each))
        require(level, f"{doing} {name}", needed)


def is_earlier(level: int) -> bool:
    """Whether anything at all may be new to it."""
    return level < NEWEST


def novelty(value: object, level: int, is_message: bool = False) -> str:
    """Names something in a record, message or checkpoint that the level lacks. Empty if there is nothing."""
    if level >= NEWEST:
        return ""
    parts: Iterable[object] = ()
    if isinstance(value, Struct):
        if not _may_have_novelty(kind := type(value), level):
            return ""
        if KINDS.get(kind, level) > level:
            return kind.__name__
        for name, default in new_fields(kind, level).items():
            if getattr(value, name) != default and not (is_message and _marks(kind)[name].ignorable):
                return f"{kind.__name__}.{name}"
        parts = (getattr(value, name) for name in value.__struct_fields__ if name not in new_fields(kind, level))
    elif isinstance(value, dict):
        parts = value.values()
    elif isinstance(value, tuple | list | set | frozenset):
        parts = value
    found = (novelty(part, level, is_message) for part in parts if not isinstance(part, str | int | bytes))
    return next(filter(None, found), "")


@cache
def _marks(kind: Any) -> dict[str, Since]:
    return {field.name: mark for field in fields(kind) for mark in get_args(field.type) if isinstance(mark, Since)}


@cache
def new_fields(kind: Any, level: int = OLDEST) -> dict[str, Any]:
    """The defaults of the fields that the level lacks."""
    return {
        field.name: field.default_factory() if field.default is NODEFAULT else field.default
        for field in fields(kind)
        if field.name in _marks(kind) and _marks(kind)[field.name].level > level
    }


def trimmed(value: object, level: int = OLDEST) -> object:
    """For an encoder: the value without the unused fields that the level lacks, which its release might refuse."""
    if level >= NEWEST:
        return value
    if isinstance(value, Struct):
        if not _may_have_novelty(type(value), level):
            return value
        defaults, items = new_fields(type(value), level), asdict(value)
        unused = {name for name, default in defaults.items() if items[name] == default}
        if not value.__struct_config__.array_like:
            if value.__struct_config__.omit_defaults:  # The encoder would not take a trimmed copy for the default.
                optional = zip(reversed(items), reversed(value.__struct_defaults__), strict=False)
                unused |= {name for name, default in optional if items[name] is default}
            return replace(value, **{name: UNSET if name in unused else trimmed(items[name], level) for name in items})
        while next(reversed(items)) in unused:
            items.popitem()
        tag = value.__struct_config__.tag
        value = (*(() if tag is None else (tag,)), *items.values())
    if isinstance(value, tuple | list):
        return value if _LEAVES.issuperset(map(type, value)) else [trimmed(each, level) for each in value]
    return {key: trimmed(each, level) for key, each in value.items()} if isinstance(value, dict) else value


@cache
def _may_have_novelty(kind: Any, level: int) -> bool:
    seen, todo = set(), [kind]
    while todo:
        if isinstance(each := todo.pop(), type) and issubclass(each, Struct) and each not in seen:
            seen.add(each)
            todo += (field.type for field in fields(each))
        todo += get_args(each)
    return any(new_fields(each, level) or KINDS.get(each, level) > level for each in seen)
