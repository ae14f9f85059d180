"""Ways to make one local node slow for a while, as a busy host, a CPU quota or other programs would."""

import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import psutil

MACHINE_CORES = 2
"""What a node has to itself on a machine with four cores and two nodes."""
QUOTA_PERIOD_S = 0.1
_LOOK_S = 0.004


class Spell(NamedTuple):
    node: int
    """The process that leads the node's process group."""
    until: float
    share: float
    """Of its time that the node loses."""
    slice_s: float
    cores: list[int]
    """Those that it must share with competing processes."""
    seed: float


@contextmanager
def _stopped(group: int) -> Iterator[None]:
    os.killpg(group, signal.SIGSTOP)
    try:
        yield
    finally:
        os.killpg(group, signal.SIGCONT)


def _threads(node: int) -> list[int]:
    found = []
    for process in psutil.Process(node), *psutil.Process(node).children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            found += [thread.id for thread in process.threads()]
    return found


def pause(spell: Spell) -> None:
    """Stops the node in short slices, as a host that withholds time does."""
    draws = random.Random(spell.seed)
    while time.time() < spell.until:
        stopped_s = spell.slice_s * draws.uniform(0.5, 1.5)
        with _stopped(spell.node):
            time.sleep(stopped_s)
        time.sleep(stopped_s * (1 - spell.share) / spell.share)


def quota(spell: Spell) -> None:
    """Imitates a CPU quota: once the node has used its part of a period, it stands still until the next."""
    allowed_s, overdrawn_s = (1 - spell.share) * MACHINE_CORES * QUOTA_PERIOD_S, 0.0
    seen: dict[int, int] = {}
    threads, listed_at = list[int](), 0.0

    def used_since_last_s() -> float:
        used = 0
        for thread in threads:
            with suppress(OSError):
                total = int(Path(f"/proc/{thread}/schedstat").read_text().split()[0])
                used, seen[thread] = used + total - seen.get(thread, total), total
        return used / 1e9

    while (began := time.time()) < spell.until:
        if began > listed_at + 1:
            threads, listed_at = _threads(spell.node), began
        used_s, end = overdrawn_s + used_since_last_s(), began + QUOTA_PERIOD_S
        while used_s < allowed_s and time.time() < end:
            time.sleep(_LOOK_S)
            used_s += used_since_last_s()
        overdrawn_s = max(0.0, used_s - allowed_s)
        if (left_s := end - time.time()) > 0:
            with _stopped(spell.node):
                time.sleep(left_s)


def compete(spell: Spell) -> None:
    """Confines the node to a machine's cores, beside enough busy loops to take that share of each."""
    everywhere, loops = os.sched_getaffinity(spell.node), max(1, round(spell.share / (1 - spell.share)))
    spin = f"import time\nwhile time.time() < {spell.until}: pass"
    rivals = [
        subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-c", spin]) for core in spell.cores * loops
    ]

    def confine(cores: set[int]) -> None:
        for thread in _threads(spell.node):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, cores)

    try:
        confine(set(spell.cores))
        time.sleep(max(0.0, spell.until - time.time()))
    finally:
        for rival in rivals:
            rival.kill()
            rival.wait()
        confine(everywhere)


KINDS = {kind.__name__: kind for kind in (pause, quota, compete)}


def slow(kind: str, spell: Spell) -> None:
    """For a process of its own. SIGTERM ends the spell, and leaves the node running."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with suppress(ProcessLookupError, psutil.NoSuchProcess):
        KINDS[kind](spell)
