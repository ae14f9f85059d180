"""Where a file's copies belong, and which holders it may give up. No I/O."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

from kestrel.settings import DAY_MINUTES
from kestrel.timeline.files import FileRef

COPIES = 3


def cold_day(ref: FileRef, exact_until: int) -> int | None:
    """The day with which an archive moves to history nodes, once a whole further day has closed."""
    if ref.kind != "archive" or ref.end > (exact_until // DAY_MINUTES - 1) * DAY_MINUTES:
        return None
    return ref.start // DAY_MINUTES


def targets(preferred: Iterable[str], gone: Collection[str], machine_of: Callable[[str], str]) -> tuple[str, ...]:
    """The first nodes that exist and share no machine."""
    chosen: dict[str, str] = {}
    for name in preferred:
        if name not in gone and len(chosen) < COPIES:
            chosen.setdefault(machine_of(name), name)
    return tuple(chosen.values())


def holders_after(ref: FileRef, wanted: Sequence[str], verified: Mapping[str, Collection[str]]) -> tuple[str, ...]:
    """Until three wanted nodes have just verified their copies no holder is dropped, even one that is gone."""
    proven = tuple(name for name in wanted if ref.name in verified.get(name, ()))
    return proven if len(proven) >= COPIES else tuple(dict.fromkeys((*ref.holders, *proven)))


def lacking(ref: FileRef, gone: Collection[str], machine_of: Callable[[str], str]) -> int:
    return COPIES - len(targets(ref.holders, gone, machine_of))
