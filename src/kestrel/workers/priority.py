"""Gives a process only the time that nothing else on its machine wants."""

import asyncio
import contextlib
import os
import random
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import psutil

from kestrel.python import cpu_s
from kestrel.times import until_tick
from kestrel.workers.forking import Child

SPARE_S = 2.0
"""A step that spare cores have not finished by then competes for the others."""
LEAST_SHARE, JUDGED_AFTER_S = 0.15, 0.25
"""One that windows wait for does so as soon as it has had less than this share of a core."""
_AUTOGROUP = Path("/proc/self/autogroup")
_TRIES = 100


def can_return_from_idle(child: Child) -> bool:
    """That takes CAP_SYS_NICE, or an RLIMIT_NICE of 20. If not, the child may be left idle for good."""
    _set_policy(child, os.SCHED_IDLE)
    return _set_policy(child, os.SCHED_OTHER)


@contextlib.asynccontextmanager
async def on_spare_cores(
    child: Child, can_wait: Callable[[], bool], is_awaited: Callable[[], bool]
) -> AsyncIterator[None]:
    """For a while, Linux treats the child's core as free: live work is woken there, and takes it at once.

    At any ordinary priority, live work would queue behind it. See `journal/pacing-by-one-signal.md`.
    """

    async def watch() -> None:
        with contextlib.suppress(OSError):  # Which includes the time-out.
            began, used_s = time.monotonic(), cpu_s(child.pid)
            async with asyncio.timeout(SPARE_S):
                while can_wait():
                    is_judged = (elapsed_s := time.monotonic() - began) > JUDGED_AFTER_S and is_awaited()
                    if is_judged and cpu_s(child.pid) - used_s < LEAST_SHARE * elapsed_s:
                        break
                    await asyncio.sleep(until_tick())
        _set_policy(child, os.SCHED_OTHER)

    _set_policy(child, os.SCHED_IDLE)
    watching = asyncio.create_task(watch())
    try:
        yield
    finally:
        watching.cancel()
        _set_policy(child, os.SCHED_OTHER)


def _set_policy(child: Child, policy: int) -> bool:
    """Of all its threads, since an idle one could hold the interpreter's lock. Returns whether the first obeyed."""
    if child.reaped:
        return False
    try:
        os.sched_setscheduler(child.pid, policy, os.sched_param(0))
    except OSError:
        return False
    with contextlib.suppress(OSError):
        for thread in {*map(int, os.listdir(f"/proc/{child.pid}/task"))} - {child.pid}:
            os.sched_setscheduler(thread, policy, os.sched_param(0))
    return True


def become_idle() -> None:
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    psutil.Process().ionice(psutil.IOPRIO_CLASS_IDLE)
    with contextlib.suppress(OSError):
        if _AUTOGROUP.exists():
            _lower_own_autogroup()


def _lower_own_autogroup() -> None:
    """Linux may share a core between sessions first, and only then by the priorities within each: see sched(7)."""
    os.setsid()
    for _ in range(_TRIES):
        try:
            _AUTOGROUP.write_text("19")
            return
        except BlockingIOError:
            # Without privileges, the whole machine may make one such change in a tenth of a second.
            time.sleep(random.uniform(0.05, 0.25))
