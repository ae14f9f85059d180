"""All partitions close at the same moment. Busy ones then take turns, or they would seal and step together too.

See `journal/closings-that-dont-show.md`.
"""

import asyncio

from kestrel.fastpath.state import Bounds
from kestrel.partition.home import Home
from kestrel.settings import MINUTE_MS

EARLIEST_SHARE = 0.2
"""The first step after a closing comes after between this share of the usual wait, and all of it."""
BUSY_STEPS = 0.1
"""A step of less than this share of a full one holds up nobody."""
SEALS_FROM_MS, SEALS_UNTIL_MS = 500, 5500
"""After the closing. Until a fold has the run, it keeps those ids in memory."""
LARGE_SEAL_ROWS = 500_000
_GOLDEN_RATIO = 1.618034
"""Its multiples lie evenly between whole numbers, however many partitions there are."""
_LOOK_EVERY_S = 0.1


def next_step(home: Home, scale: float) -> Bounds | None:
    """The first step after a closing comes early. Later ones keep their usual distance, and so stay apart."""
    state, timeline = home.state, home.timeline
    if (bounds := home.next_step(scale)) or state.unarchived_steps < BUSY_STEPS * scale:
        return bounds
    if timeline.archived_time > _closed_at(home) + SEALS_FROM_MS:
        return None
    share = EARLIEST_SHARE + (1 - EARLIEST_SHARE) * _turn(home)
    is_full = state.unarchived_steps > share * scale
    return state.next_step(MINUTE_MS if is_full else (timeline.time - timeline.archived_time) / share, scale)


async def wait_to_seal(home: Home, scale: float) -> None:
    """A seal must come before the next step, so it never waits for longer than that."""
    if home.timeline.archived - home.timeline.unsealed()[0] < LARGE_SEAL_ROWS:
        return
    due_ms = _closed_at(home) + SEALS_FROM_MS + (SEALS_UNTIL_MS - SEALS_FROM_MS) * _turn(home)
    for _ in range(int(min(due_ms - home.timeline.time, SEALS_UNTIL_MS) / 1000 / _LOOK_EVERY_S)):
        if home.stepping.waiting or next_step(home, scale):
            return
        await asyncio.sleep(_LOOK_EVERY_S)


def _closed_at(home: Home) -> int:
    return home.timeline.exact_until * MINUTE_MS + home.timeline.settings.lateness_ms


def _turn(home: Home) -> float:
    """From 0 to 1."""
    return home.number * _GOLDEN_RATIO % 1
