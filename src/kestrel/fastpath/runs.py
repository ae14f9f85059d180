"""Lets files take the place of a live fold's ids in memory: the partition's runs, and until then its own spills."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec.structs import replace

from kestrel.archive.runs import discard_run, open_run, wanted_runs
from kestrel.archive.spills import is_crowded, write_spills
from kestrel.counting.fold import Fold
from kestrel.counting.ids import DamagedRun, Lookup
from kestrel.errors import KestrelError, Unavailable
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, RunRef

Fetch = Callable[[Iterable[FileRef], float], Awaitable[None]]
"""Takes the seconds over which each copy may be spread."""

PATIENCE_S = 1.0
REFOLDED_IDS_PER_S = 5_000_000
SPREAD_S, SPREAD_BYTES_PER_S = 36.0, 2 << 20
"""A working fold's fetch of the newest run may slow to this pace, but ends within that time. All come at a closing."""


def read_runs_now(lookup: Lookup) -> None:
    """If it raises `DamagedRun`, that file is gone, and the fold must be built again."""
    try:
        lookup.read()
    except DamagedRun as error:
        discard_run(error.path, error)
        raise


async def read_runs(lookup: Lookup) -> None:
    await asyncio.to_thread(read_runs_now, lookup)


async def fetch_runs(
    fetch: Fetch, store: FileStore, runs: Iterable[RunRef], replicas: Sequence[str], spread_s: float = 0.0
) -> None:
    """Gets what it can, in about the time that reading their ids from the archive would take.

    One at a time, since the node that has them is counting, and its steps' files must not wait for a turn.
    """
    with contextlib.suppress(OSError):  # Which includes the time-out.
        absent = await asyncio.to_thread(lambda: [run.file for run in runs if not store.has(run.file)])
        async with asyncio.timeout(PATIENCE_S + spread_s + sum(file.rows for file in absent) / REFOLDED_IDS_PER_S):
            for file in absent:
                with contextlib.suppress(KestrelError):
                    await fetch([replace(file, holders=tuple(dict.fromkeys((*file.holders, *replicas))))], spread_s)


async def keep_up(
    fetch: Fetch,
    store: FileStore,
    fold: Fold,
    runs: Sequence[RunRef],
    replicas: Sequence[str],
    using_ids: asyncio.Lock | None = None,
) -> None:
    """The fold must have passed all of `runs`. Until it gets one, it keeps that run's ids in memory."""
    for ref in wanted_runs(fold, runs):
        spread_s = min(SPREAD_S, ref.file.size / SPREAD_BYTES_PER_S) if ref in runs[-1:] else 0.0
        await fetch_runs(fetch, store, [ref], replicas, spread_s)
        if run := await asyncio.to_thread(open_run, store, ref, fold.ids.runs):
            async with using_ids or contextlib.nullcontext():
                fold.ids.adopt(run)


async def spill_while_crowded(store: FileStore, fold: Fold, using_ids: asyncio.Lock) -> None:
    """The fold goes on judging events meanwhile. If this raises, the ids stay in memory."""
    while True:
        async with using_ids:
            if not is_crowded(fold.ids):
                return
            leaving = fold.ids.begin_spill()
        try:
            spills = await asyncio.to_thread(write_spills, store, leaving, fold.ids.will_seal)
        except OSError as error:
            raise Unavailable(f"the disk of {store.root} takes no ids: {error.strerror}") from error
        async with using_ids:
            fold.ids.finish_spill(leaving, spills)
