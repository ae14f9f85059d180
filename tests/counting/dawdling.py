"""A slow call that a sandbox sees whole. It counts a child's sleep only while it is looking itself."""

import mmap
import os
import time

from kestrel.counting import sandbox

_SUPERVISOR = os.getpid()
_looks = memoryview(mmap.mmap(-1, 8)).cast("q")


def count_looks(monkeypatch):
    def sleeps(process, real=sandbox._sleeps):
        _looks[0] += (is_asleep := real(process))
        return is_asleep

    monkeypatch.setattr(sandbox, "_sleeps", sleeps)


def sleep_in_sight(seconds):
    """Time in which the supervisor waits for a core does not count. It needs `count_looks`."""
    enough = _looks[0] + seconds / sandbox.LOOK_EVERY_S
    time.sleep(seconds)
    while os.getppid() == _SUPERVISOR and (missed := enough - _looks[0]) > 0:
        time.sleep(missed * sandbox.LOOK_EVERY_S)
