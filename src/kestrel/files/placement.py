"""Where a file's copies belong, and which holders it may give up. No I/O."""

from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec import Struct

from kestrel.log.route import COPIES
from kestrel.settings import DAY_MINUTES
from kestrel.timeline.files import FileRef

BUSY_SETS = 256
"""A busy partition's archives lie on this many sets of history nodes."""
_SHARE_STRIDE = 17


class Offer(Struct, frozen=True):
    """An archive whose copies may lie on any nodes."""

    name: str
    size: int
    holders: tuple[str, ...]
    is_recent: bool
    """Some of its windows are open, so a closing would have to read it from another node."""


class Move(Struct, frozen=True):
    name: str
    giver: str
    taker: str
    is_pressing: bool
    """The giver's disk may fill up, so the move does not yield to live work."""


def cold_until(exact_until: int) -> int:
    """Archives that end by this minute move to history nodes, since a whole further day has closed."""
    return (exact_until // DAY_MINUTES - 1) * DAY_MINUTES


def cold_period(ref: FileRef, exact_until: int) -> int | None:
    """What a file moves to history nodes with, if it does: its day, or else a number below 0.

    A busy partition's day would fill any three disks. So each hour of each share has a number, which also lets a replay
    count a minute's shares on different nodes.
    """
    # A restore's archives move on as they come, since the replicas alone may have no room for all of them.
    archive = ref.kind == "archive" or (ref.kind == "incoming" and ref.name.endswith(".parquet"))
    if not (archive or ref.is_joined) or ref.end > cold_until(exact_until):
        return None
    if not (ref.share or ref.is_joined):
        return ref.start // DAY_MINUTES
    hour = (ref.end - 1) // 60  # Late events can pull a file's start far back.
    return -1 - (hour + _SHARE_STRIDE * (ref.share[0] if ref.share else 0)) % BUSY_SETS


def targets(preferred: Iterable[str], gone: Collection[str], machine_of: Callable[[str], str]) -> tuple[str, ...]:
    """The first nodes that exist and share no machine."""
    chosen: dict[str, str] = {}
    for name in preferred:
        if name not in gone and len(chosen) < COPIES:
            chosen.setdefault(machine_of(name), name)
    return tuple(chosen.values())


def zones_first(holders: Sequence[str], others: Sequence[str], zone_of: Callable[[str], str]) -> tuple[str, ...]:
    """One node of each zone comes first, and a holder before any other."""
    nodes = tuple(dict.fromkeys((*holders, *others)))
    firsts = {zone_of(name): name for name in reversed(nodes)}.values()
    return tuple(sorted(nodes, key=lambda name: name not in firsts))


def homes(
    present: tuple[str, ...],
    offered_before: tuple[str, ...],
    offered: tuple[str, ...],
    down: Collection[str],
    leaving: Collection[str],
) -> tuple[str, ...]:
    """A period changes homes on a repeated offer only, and not for a node that may merely be restarting."""
    if len(present) < COPIES or any(name in leaving for name in present):
        return offered
    return offered if offered == offered_before and not any(name in down for name in present) else present


def next_step(ref: FileRef, wanted: tuple[str, ...], unready: Collection[str]) -> tuple[str, ...]:
    """Who must store the file next: the targets that lack it, or else all three, before other holders are dropped."""
    if new := [name for name in wanted if name not in ref.holders]:
        return tuple(name for name in new if name not in unready)
    if COPIES == len(wanted) < len(ref.holders) and not any(name in unready for name in wanted):
        return wanted
    return ()


def holders_after(ref: FileRef, verified: Sequence[str]) -> tuple[str, ...]:
    """Until three targets have just verified their copies no holder is dropped, not even one that is gone."""
    return tuple(verified if len(verified) >= COPIES else dict.fromkeys((*ref.holders, *verified)))


def lacking(ref: FileRef, gone: Collection[str], machine_of: Callable[[str], str]) -> int:
    return COPIES - len(targets(ref.holders, gone, machine_of))
