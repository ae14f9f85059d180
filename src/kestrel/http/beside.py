"""Runs a native pass over sockets on a thread of its own, while the loop goes on with other work.

Reading, decrypting, decoding and answering requests is a third of a busy loop, which is the one thing that idle cores
can't otherwise help. See `journal/requests-without-python.md`.
"""

import asyncio
import os
import time
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from kestrel import resources
from kestrel.http import _sockets

LEAST_SOCKETS = 16
"""A thread and its wake-up cost the loop as much as a few sockets do."""
_JUDGED_EVERY_S = 1.0
_BUSY = 0.15
"""A share of the time. A loop that runs for less needs no help."""
_CROWDED = 0.25
"""If the loop waits for a core for this share of the time that it runs, there is no core for a thread either."""

T = TypeVar("T")


def _figures() -> tuple[float, float, float]:
    return time.monotonic(), time.thread_time(), resources.waited_s()


class SpareCores:
    def __init__(self) -> None:
        self._figures, self._judge_at, self._would_help = _figures(), time.monotonic() + _JUDGED_EVERY_S, False

    def would_help(self) -> bool:
        if (now := time.monotonic()) > self._judge_at:
            before, self._figures, self._judge_at = self._figures, _figures(), now + _JUDGED_EVERY_S
            passed_s, ran_s, waited_s = (new - old for new, old in zip(self._figures, before, strict=True))
            is_free = waited_s < _CROWDED * ran_s and len(os.sched_getaffinity(0)) > 1
            self._would_help = is_free and ran_s > _BUSY * passed_s
        return self._would_help


class Beside(Generic[T]):
    """One pass at a time."""

    def __init__(self) -> None:
        self._wake = -1
        self._running: tuple[_sockets.Pass[T], Callable[[list[T]], None]] | None = None

    @property
    def is_running(self) -> bool:
        return self._running is not None

    def offer(self) -> int:
        """The descriptor to give a native pass, so that it runs beside the loop. -1 if it can't now."""
        if self._wake < 0:
            try:
                self._wake = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
            except OSError:
                return -1
            asyncio.get_running_loop().add_reader(self._wake, self._finish)
        return -1 if self._running else self._wake

    def follow(self, running: "_sockets.Pass[T]", then: Callable[[list[T]], Any]) -> None:
        self._running = running, then

    def close(self) -> None:
        """Waits for a pass that is under way, and drops its result."""
        if self._running is not None:
            (running, _), self._running = self._running, None
            _sockets.finish(running)
        if self._wake >= 0:
            asyncio.get_running_loop().remove_reader(self._wake)
            os.close(self._wake)
            self._wake = -1

    def _finish(self) -> None:
        os.eventfd_read(self._wake)
        if self._running is not None:
            (running, then), self._running = self._running, None
            then(_sockets.finish(running))
