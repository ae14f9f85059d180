"""On a node's PYTHONPATH, this logs each long turn of its loop to $KESTREL_TURNS, with the stack seen most in it.

It goes by the loop's CPU time, so it works on a busy machine too. A line has the time, the milliseconds and the stack.
"""

import asyncio
import gc
import os
import sys
import threading
import time
from collections import Counter
from types import FrameType

LONG_S = 0.015
LOOK_EVERY_S = 0.004


def describe(frame: FrameType | None) -> str:
    calls = []
    while frame and len(calls) < 6:
        if "/kestrel/" in (path := frame.f_code.co_filename):
            calls.append(f"{path.rpartition('/kestrel/')[2]}:{frame.f_code.co_name}")
        frame = frame.f_back
    return " < ".join(calls)


def watch(loop: asyncio.AbstractEventLoop) -> None:
    thread, seen = threading.get_ident(), Counter[str]()
    clock = time.pthread_getcpuclockid(thread)

    def sample() -> None:
        used = time.clock_gettime(clock)
        while True:
            time.sleep(LOOK_EVERY_S)
            before, used = used, time.clock_gettime(clock)
            seen[describe(sys._current_frames().get(thread))] += round(1e6 * (used - before))

    def tick(before: float) -> None:
        if (took := time.thread_time() - before) > LONG_S:
            stack = max(dict(seen).items(), key=lambda item: item[1], default=("", 0))[0]
            with open(os.environ["KESTREL_TURNS"], "a") as log:
                log.write(f"{time.time():.3f} {1000 * took:.0f} {stack}\n")
        seen.clear()
        loop.call_later(LOOK_EVERY_S / 2, tick, time.thread_time())

    threading.Thread(target=sample, daemon=True).start()
    tick(time.thread_time())


def set_and_watch(*thresholds: int, set_threshold=gc.set_threshold) -> None:
    """A node sets them once, as its loop begins."""
    set_threshold(*thresholds)
    watch(asyncio.get_running_loop())


if "KESTREL_TURNS" in os.environ and sys.orig_argv[3:5] == ["kestrel", "node"]:
    gc.set_threshold = set_and_watch
