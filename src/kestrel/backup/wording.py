"""Lists in a restore's notes."""

from collections.abc import Sequence

_NAMED = 20


def some(names: Sequence[object]) -> str:
    more = f" and {len(names) - _NAMED:,} more" if len(names) > _NAMED else ""
    return ", ".join(map(str, names[:_NAMED])) + more
