"""Samples a process's stacks by its CPU clock, and counts its Python calls. `ledger.py` puts this on PYTHONPATH.

Three signals come in turn: begin sampling; end that and begin counting calls; write the report. A sampler that looks
from outside can't tell a thread that runs from one that waits for a core, and so blames the event loop.
"""

import cProfile
import ctypes
import json
import os
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from types import FrameType

import tracing

PERIOD_NS = 4_700_000
OTHER_THREADS_EVERY = 8
_ENTRY_BYTES = 4
"""Python runs a signal's handler when it next enters a function, if not earlier. The time was then the caller's."""

_libc, _timer = ctypes.CDLL(None), ctypes.c_void_p()
_profile = cProfile.Profile(builtins=False, subcalls=False)
_stacks: Counter[tuple[int, str]] = Counter()
_turns = iter(range(2**62))
_moments: list[tuple[float, str]] = []
"""The main thread's samples in order of time."""


def _note(thread: int, frame: FrameType | None) -> str:
    own = []
    while frame:
        _, found, path = frame.f_code.co_filename.rpartition("/kestrel/")
        if found:
            own.append(f"{path} {frame.f_code.co_qualname}")
        frame = frame.f_back
    _stacks[thread, stack := sys.intern(";".join(own))] += 1
    return stack


def _sample(_: int, frame: FrameType | None) -> None:
    stack = _note(os.getpid(), frame.f_back if frame and frame.f_lasti < _ENTRY_BYTES else frame)
    _moments.append((time.time(), stack))
    if next(_turns) % OTHER_THREADS_EVERY == 0:
        frames = sys._current_frames()
        for thread in threading.enumerate()[1:]:
            _note(thread.native_id, frames.get(thread.ident))


def _begin_sampling(*_: object) -> None:
    if os.environ.get("KESTREL_SAMPLES_TRACED"):
        tracing.begin()
    signal.signal(signal.SIGALRM, _sample)
    signal.siginterrupt(signal.SIGALRM, False)
    _libc.timer_create(time.CLOCK_THREAD_CPUTIME_ID, None, ctypes.byref(_timer))
    _libc.timer_settime(_timer, 0, (ctypes.c_long * 4)(0, PERIOD_NS, 0, PERIOD_NS), None)


def _begin_counting(*_: object) -> None:
    _libc.timer_delete(_timer)
    _profile.enable()


def _report(*_: object) -> None:
    _profile.disable()
    calls = sum(entry.callcount for entry in _profile.getstats())
    report = {"calls": calls, "stacks": [(*key, samples) for key, samples in _stacks.items()]}
    report |= {"moments": _moments, "turns": tracing.turns, "waits": tracing.waits}
    Path(os.environ["KESTREL_SAMPLES_DIR"], f"{os.getpid()}.json").write_text(json.dumps(report))


for _offset, _handler in enumerate((_begin_sampling, _begin_counting, _report), 1):
    signal.signal(signal.SIGRTMIN + _offset, _handler)

if "KESTREL_DELAY_S" in os.environ and sys.orig_argv[3:5] == ["kestrel", "node"]:
    import delaying

    delaying.begin(float(os.environ["KESTREL_DELAY_S"]))
