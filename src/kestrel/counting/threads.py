"""Knows whether a plugin has started threads in this process. A fork would lack them, and wait for them for ever."""

import contextlib
import os
from collections.abc import Iterator

from kestrel.errors import Unavailable


class CannotFork(Unavailable):
    """The job needs a new worker process."""


class PluginThreads:
    def __init__(self) -> None:
        self.started = self._by_earlier_job = False

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        before = _count()
        try:
            yield
        finally:
            self.started |= _count() > before

    def end_job(self) -> None:
        self._by_earlier_job = self.started

    def require_forkable(self) -> None:
        if self._by_earlier_job:
            raise CannotFork("a plugin has started threads in a background process, which starts again")


def _count() -> int:
    """Includes those that native libraries start, and needs no descriptor."""
    return os.stat("/proc/self/task").st_nlink


plugin_threads = PluginThreads()
