import asyncio
import ctypes
import mmap
import re
from pathlib import Path

import numpy as np
import pytest

from kestrel import huge_pages
from kestrel.workers import memory

HUGE = 2 << 20


@pytest.fixture
def region():
    """Eight aligned stretches, in a mapping that merges with no other."""
    mapped = mmap.mmap(-1, 9 * HUGE, mmap.MAP_PRIVATE)
    mapped.madvise(mmap.MADV_DONTFORK)
    whole = np.frombuffer(mapped, np.uint8)
    return whole[-whole.ctypes.data % HUGE :][: 8 * HUGE]


def figure(region, name):
    for mapping in re.split(r"\n(?=[0-9a-f]+-)", Path("/proc/self/smaps").read_text()):
        start, end = (int(each, 16) for each in mapping.split()[0].split("-"))
        if start <= region.ctypes.data < end:
            return int(re.search(rf"{name}: *(\d+)", mapping)[1]) << 10


def can_collapse():
    whole = np.ones(3 * HUGE, np.uint8)
    address = ctypes.c_void_p(whole.ctypes.data + -whole.ctypes.data % HUGE)
    return ctypes.CDLL(None).madvise(address, ctypes.c_size_t(HUGE), 25) == 0


def test_only_stretches_in_use_move_and_their_bytes_stay(region):
    if not (huge_pages.are_allowed() and can_collapse()):
        pytest.skip("this kernel gives no huge pages on request")
    region[: 2 * HUGE] = content = np.random.default_rng(1).integers(0, 256, 2 * HUGE, np.uint8)
    region[2 * HUGE :: HUGE // 4] = 1
    before = figure(region, "Rss")
    huge_pages.gather(most_s=60)
    assert figure(region, "AnonHugePages") >= 2 * HUGE
    assert figure(region, "Rss") == before
    assert np.array_equal(region[: 2 * HUGE], content)


def test_an_operators_ban_is_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(huge_pages, "_SETTINGS", tmp_path)
    assert not huge_pages.are_allowed()
    (tmp_path / "hpage_pmd_size").write_text(f"{HUGE}\n")
    for setting, is_allowed in ("always [madvise] never", True), ("always madvise [never]", False):
        (tmp_path / "enabled").write_text(setting)
        assert huge_pages.are_allowed() is is_allowed


async def sizes_at_releases(monkeypatch, periods):
    """Each period says whether the node was busy, and its size at the end."""
    state, released, periods = {"cpu_s": 0.0, "size": 100}, [], iter(periods)

    async def pass_period(seconds):
        if (period := next(periods, None)) is None:
            raise asyncio.CancelledError
        state.update(cpu_s=state["cpu_s"] + period[0] * seconds, size=period[1])

    with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
        patch.setattr(memory.asyncio, "sleep", pass_period)
        patch.setattr(memory.time, "process_time", lambda: state["cpu_s"])
        patch.setattr(memory, "heap_bytes", lambda pid: state["size"])
        patch.setattr(memory, "release_freed_memory", lambda: released.append(state["size"]))
        await memory.release_now_and_then()
    return released


async def test_a_busy_node_gives_memory_back_after_it_has_grown(monkeypatch):
    periods = [(True, 100), (True, 105), (True, 150), (True, 150), (True, 90), (True, 110), (False, 110)]
    assert await sizes_at_releases(monkeypatch, periods) == [150, 110, 110]


async def test_a_busy_node_gives_back_a_burst_that_was_still_in_use_at_the_first_try(monkeypatch):
    """Bug 1752."""
    assert await sizes_at_releases(monkeypatch, [(True, 400)] * 11) == [400, 400]
