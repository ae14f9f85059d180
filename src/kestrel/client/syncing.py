"""Syncs a sender's backlogs. Callers that wait at the same time share one sync."""

import asyncio
import threading
from collections.abc import Sequence

from kestrel.client.backlog import Backlog


class Syncs:
    def __init__(self, backlogs: Sequence[Backlog], backlogs_lock: threading.Lock) -> None:
        self._backlogs, self._backlogs_lock = backlogs, backlogs_lock
        self._threads, self._tasks = threading.Lock(), asyncio.Lock()
        self._begun = self._ended = 0
        self._error: OSError | None = None
        self.failures = 0

    def run(self, failures: int) -> None:
        """Makes all that was written durable, from any thread. `failures` is their number before the write.

        It raises if another sync has failed since: the system reports a lost write only once.
        """
        self._run(self._begun, failures)

    async def wait(self, failures: int) -> None:
        begun = self._begun
        async with self._tasks:
            if self._ended <= begun:
                await asyncio.to_thread(self._run, begun, failures)
        self._check(failures)

    def _run(self, begun: int, failures: int) -> None:
        with self._threads:
            if self._ended <= begun:
                self._begun += 1
                with self._backlogs_lock:
                    jobs = [backlog.syncer() for backlog in self._backlogs]
                for job in filter(None, jobs):
                    try:
                        job()
                    except OSError as error:
                        self._error = error
                        self.failures += 1
                self._ended = self._begun
        self._check(failures)

    def _check(self, failures: int) -> None:
        if self._error and self.failures != failures:
            raise OSError(self._error.errno, f"the disk queue could not be synced: {self._error.strerror}")
