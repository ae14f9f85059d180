"""Does the main thread's work that holds a lock for long.

Python runs a signal handler on the main thread, amid whatever that is doing. A handler that needs a lock which the
interrupted work holds would wait for ever. Futures and thread pools have such locks too, and `SimpleQueue` has none.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, TypeVar, cast

T = TypeVar("T")

_LOOK_S = 1.0


class Deputy:
    def __init__(self) -> None:
        self._jobs: SimpleQueue[tuple[Callable[[], Any], SimpleQueue[Any]] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="kestrel-deputy", daemon=True)
        self._thread.start()

    def run(self, job: Callable[[], T]) -> T:
        """Other threads do the job themselves, as the main one does after `stop`."""
        if threading.current_thread() is not threading.main_thread():
            return job()
        outcomes: SimpleQueue[Any] = SimpleQueue()
        self._jobs.put((job, outcomes))
        while self._thread.is_alive() or not outcomes.empty():
            with suppress(Empty):
                if isinstance(outcome := outcomes.get(timeout=_LOOK_S), BaseException):
                    raise outcome
                return cast(T, outcome)
        return job()

    def stop(self) -> None:
        self._jobs.put(None)
        self._thread.join()

    def _serve(self) -> None:
        for job, outcomes in iter(self._jobs.get, None):
            try:
                outcomes.put(job())
            except BaseException as error:
                outcomes.put(error)
