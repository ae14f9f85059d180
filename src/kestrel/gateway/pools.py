"""How many child processes of one kind a gateway runs, and which one gets a connection. Pure.

Connections fill one process after another. More processes than needed would cost memory, and leaders more fetches.
"""

from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

MOST_PROCESSES = 8
UNUSED_S = 60.0
_NEARLY = 0.8
"""The next process is started ahead of need, when all have this share of their connections."""
_OVERFULL = 8
"""Without a core for it, only at this multiple. It would take its time from the node."""


class Process(Protocol):
    sent_at: float

    @property
    def connections(self) -> int: ...

    @property
    def is_ready(self) -> bool: ...


P = TypeVar("P", bound=Process)


class Pool(Generic[P]):
    def __init__(self, start: Callable[[], P], stop: Callable[[P], None], each: int, cores: int, least: int) -> None:
        self._start, self._stop, self._each, self._least = start, stop, each, least
        self._most = max(1, min(MOST_PROCESSES, cores))
        self.processes = [start() for _ in range(least)]

    def choose(self, lacks_cores: bool = False) -> P:
        """The first that has room, or else the one with the fewest. One that is ready goes before any other."""
        processes, full = self.processes, self._each * (_OVERFULL if lacks_cores else _NEARLY)
        if len(processes) < self._most and all(process.connections >= full for process in processes):
            processes.append(self._start())
        ready = [process for process in processes if process.is_ready] or processes
        roomy = next((process for process in ready if process.connections < self._each), None)
        return roomy or min(ready, key=lambda process: process.connections)

    def stop_unused(self, now: float) -> None:
        for process in self.processes[self._least :]:
            if not process.connections and now > process.sent_at + UNUSED_S:
                self.processes.remove(process)
                self._stop(process)
