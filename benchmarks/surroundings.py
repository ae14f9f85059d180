"""What the machine under a benchmark did in each second: its disk, its idle cores, and the time that its host took."""

import asyncio
import os
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from kestrel.bench.plan import sleep_until

_SYNC_EVERY_S = 0.1
_SHOWN_TOGETHER = 5


class Second(NamedTuple):
    sync_s: float
    """The longest that a small write and its sync took, among those that began in it."""
    written_mb: float
    read_mb: float
    discarded_mb: float
    idle_s: float
    """With the time of niced processes, which give way."""
    withheld_s: float


def _totals() -> tuple[float, ...]:
    cpu, disks = psutil.cpu_times(), [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    megabytes = (512e-6 * sum(int(fields[column]) for fields in disks) for column in (6, 2, 13))
    return *megabytes, cpu.idle + cpu.iowait + cpu.nice, cpu.steal


def _time_syncs(path: Path, start: float, seconds: int) -> list[float]:
    longest = [0.0] * seconds
    with path.open("wb", buffering=0) as file:
        while (began := time.time()) < start + seconds:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            second = max(0, int(began - start))
            longest[second] = max(longest[second], time.time() - began)
            time.sleep(_SYNC_EVERY_S)
    return longest


async def watch(folder: Path, start: float, seconds: int) -> list[Second]:
    await sleep_until(start)
    syncs = asyncio.create_task(asyncio.to_thread(_time_syncs, folder / "sync-probe", start, seconds))
    totals = []
    for second in range(seconds + 1):
        await sleep_until(start + second)
        totals.append(_totals())
    return [
        Second(sync_s, *(new - old for old, new in zip(*totals[second : second + 2], strict=True)))
        for second, sync_s in enumerate(await syncs)
    ]


def describe(seconds: Sequence[Second]) -> str:
    groups = [seconds[first : first + _SHOWN_TOGETHER] for first in range(0, len(seconds), _SHOWN_TOGETHER)]

    def means(figure: Callable[[Second], float]) -> str:
        return " ".join(f"{sum(map(figure, group)) / len(group):.0f}" for group in groups)

    syncs = " ".join(f"{1000 * max(each.sync_s for each in group):.0f}" for group in groups)
    return (
        f"by {_SHOWN_TOGETHER} s, longest sync in ms: {syncs}; MB/s written: {means(lambda each: each.written_mb)}; "
        f"read: {means(lambda each: each.read_mb)}; discarded: {means(lambda each: each.discarded_mb)}; "
        f"cores idle: {means(lambda each: each.idle_s)}; withheld: {means(lambda each: each.withheld_s)}"
    )
