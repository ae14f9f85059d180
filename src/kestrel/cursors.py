"""The cursor of the whole network's counts: a position in each partition's log."""

import re
from collections.abc import Iterable

from kestrel.errors import Invalid

_CURSOR = re.compile(r"n[0-9a-f]{1,14}(-[0-9a-f]{1,14})*")


def join_positions(positions: Iterable[int]) -> str:
    return "n" + "-".join(f"{position:x}" for position in positions)


def positions_in(cursor: str) -> list[int]:
    """None at all for `0`, which means that nothing has been seen."""
    if cursor == "0":
        return []
    if not _CURSOR.fullmatch(cursor):
        raise Invalid(
            f"after {cursor[:64]!r} is not a cursor of the whole network; "
            "give the `cursor` of an earlier answer to all=true, or 0"
        )
    return [int(position, 16) for position in cursor[1:].split("-")]
