"""Who gives way when memory is short, with real workers. The kernel's figure of free memory is imitated."""

import asyncio
import errno
import os
import threading
from pathlib import Path

import pytest

from kestrel.errors import JobKilled
from kestrel.limits import FREE_MEMORY_BYTES, MIB
from kestrel.workers import scales
from kestrel.workers.memory import heap_bytes
from kestrel.workers.scales import Scales
from kestrel.workers.shedding import LAST_BYTES, REFUSE_AFTER_S, MemoryGuard
from tests.node.test_workers import compute
from tests.node.test_workers import pool as pool
from tests.storage.waiting import until

JOB_BYTES = 150 * MIB
SHORT = FREE_MEMORY_BYTES - 100 * MIB
kept = []


def use(store, keeps=False):
    data = b"x" * JOB_BYTES
    if keeps:
        kept.append(data)
    return os.getpid()


def use_for_ever(store):
    use(store, keeps=True)
    threading.Event().wait()


async def start_large_job(pool, lane):
    job = asyncio.ensure_future(pool.run(lane, use_for_ever))
    await until(lambda: any(each.lane == lane and each.returnable > 0.9 * JOB_BYTES for each in pool.footprints()))
    return job


def lanes(pool):
    return {each.lane for each in pool.footprints()}


@pytest.fixture(autouse=True)
def no_job_hangs(pool, monkeypatch):
    monkeypatch.setattr("kestrel.workers.pool.HUNG_S", 600.0)


async def test_idle_workers_go_first_then_background_jobs_then_steps_and_senders_are_not_refused(pool):
    free = SHORT
    guard = MemoryGuard(pool, lambda: free)
    await pool.run("replay", use)
    step, compaction = await start_large_job(pool, "step"), await start_large_job(pool, "compact")

    await guard.look(0.0)
    assert lanes(pool) == {"step", "compact"}
    await guard.look(0.1)
    with pytest.raises(JobKilled):
        await compaction
    for second in range(1, 10):
        await guard.look(second)
    assert lanes(pool) == {"step"} and not guard.is_short

    free = LAST_BYTES - 1
    await guard.look(9.1)
    with pytest.raises(JobKilled):
        await step
    assert not guard.is_short


async def test_a_job_that_holds_little_goes_on(pool):
    guard, pid = MemoryGuard(pool, lambda: 0), await pool.run("compact", compute, 0)
    job = asyncio.ensure_future(pool.run("compact", compute, 0.5))
    await until(lambda: pool.footprints()[0].is_busy)
    await guard.look(0.0)
    await guard.look(0.1)
    assert await job == pid


async def test_the_step_worker_returns_what_it_has_freed_and_stays(pool):
    pid = await pool.run("step", use)
    assert heap_bytes(pid) > JOB_BYTES
    await MemoryGuard(pool, lambda: SHORT).look(0.0)
    await until(lambda: heap_bytes(pid) < JOB_BYTES)
    assert await pool.run("step", compute, 0) == pid


async def test_senders_are_refused_while_memory_is_short_even_between_jobs(pool):
    def measure():
        if free is None:
            raise OSError(errno.EMFILE, "Too many open files")
        return free

    free, guard = SHORT, MemoryGuard(pool, measure)
    pid = await pool.run("step", use, True)
    await guard.look(0.0)
    await until(lambda: pool.footprints()[0].returnable < 10 * MIB)
    await guard.look(0.1)
    assert not guard.is_short
    await guard.look(0.2 + REFUSE_AFTER_S)
    assert guard.is_short and await pool.run("step", compute, 0) == pid

    free = None
    with pytest.raises(OSError, match="open files"):
        await guard.look(10.0)
    assert guard.is_short
    free = FREE_MEMORY_BYTES
    await guard.look(10.1)
    assert not guard.is_short


async def test_the_kernel_kills_background_workers_before_others_and_those_before_the_node(pool):
    pids = os.getpid(), await pool.run("step", compute, 0), await pool.run("replay", compute, 0)
    node, step, replay = (int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in pids)
    assert (step, replay) == (min(1000, node + 500), min(1000, node + 1000))


async def test_a_scale_halves_with_each_killed_job_and_comes_back_with_time(monkeypatch):
    small = Scales(scales.FULL_SIZE_MEMORY // 2)
    for expected in 1 / 2, 1 / 4:
        with pytest.raises(JobKilled), small.attempt("step", 0) as scale:
            raise JobKilled("it ended")
        assert scale == expected
    small.halve("step", 0, killed=1 / 4)  # Another job of the same plan
    assert (small.of("step", 0), small.of("step", 1), small.of("replay", 0)) == (1 / 8, 1 / 2, 1 / 2)
    assert not small.halve("step", 1, killed=scales.LEAST_SCALE)

    monkeypatch.setattr(scales, "DOUBLE_AFTER_S", 1e-9)
    await asyncio.sleep(0.002)
    assert small.of("step", 0) == small.of("step", 1) == 1 / 2
