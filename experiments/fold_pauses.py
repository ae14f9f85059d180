"""The longest calls in one minute of 200,000 events/s in one fold, on traffic that makes its counts large.

It also times the first touch of fresh memory, which no table design avoids. The results are in journal/counting.md.
"""

import mmap
import time
from collections.abc import Callable

import msgspec
import numpy as np

from kestrel.bench.events import EventSource, Shape
from kestrel.bench.rules import LIVE
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fold import Fold
from kestrel.settings import MINUTE_MS, Settings

MINUTE, EVENTS, BATCH, HUGE_PAGE = 30_000_000, 12_000_000, 2000, 2 << 20
SHAPES = {"standard": Shape(), "million campaigns": Shape(campaigns=1_000_000), "only clicks": Shape(clicks=1.0)}


def milliseconds(function: Callable[..., object], *arguments: object) -> float:
    start = time.thread_time()
    function(*arguments)
    return (time.thread_time() - start) * 1e3


def summary(calls: list[float]) -> str:
    return "median {:.2f}, p99 {:.2f}, max {:.2f} ms".format(*np.percentile(calls, [50, 99, 100]))


def fold_a_minute(shape: Shape) -> str:
    source, router, fold, calls = EventSource(shape, seed=1), Router(1), Fold(Settings()), []
    schedule = [(0, Epoch(1, msgspec.convert(LIVE.document(), Rules)))]

    def add(minute: int, batches: int) -> None:
        for _ in range(batches):
            router.add(source.render(source.draw(np.full(BATCH, minute * MINUTE_MS))).body(), array=False)
            calls.append(milliseconds(fold.add, Columns.from_rows(router.drain()[0].rows), MINUTE - 10, schedule))

    add(MINUTE, EVENTS // BATCH)
    digest, forget = milliseconds(fold.digest, MINUTE, MINUTE + 1), milliseconds(fold.forget, MINUTE + 1)
    add(MINUTE + 1, 800)
    rest = milliseconds(fold.forget, MINUTE + 10)
    return f"add {summary(calls)}; digest {digest:.1f} ms; forget the minute {forget:.1f} ms, all ids {rest:.1f} ms"


def touch_huge_pages() -> str:
    with mmap.mmap(-1, 1024 * HUGE_PAGE, mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        return summary([milliseconds(memory.__setitem__, at, 1) for at in range(0, len(memory), HUGE_PAGE)])


if __name__ == "__main__":
    print(f"first touch of a huge page: {touch_huge_pages()}")
    for name, shape in SHAPES.items():
        print(f"{name}: {fold_a_minute(shape)}")
