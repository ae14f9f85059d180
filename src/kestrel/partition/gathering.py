"""Group commit across sources that act at the same moments. Pure: the caller supplies the time."""

from collections.abc import Hashable

from kestrel.times import TICK_S


class Gathering:
    """Knows who is still to come. The owner acts once it `is_complete` or has waited enough, and then calls `end`."""

    def __init__(self) -> None:
        self._due: dict[Hashable, float] = {}
        self._awaited: set[Hashable] | None = None

    def arrive(self, source: Hashable, period_s: float, now: float) -> None:
        """The source will come again after `period_s`."""
        if self._awaited is None:
            margin_s = min(period_s, TICK_S) / 2
            self._due = {each: due for each, due in self._due.items() if due > now - margin_s}
            self._awaited = {each for each, due in self._due.items() if due < now + margin_s}
        self._awaited.discard(source)
        self._due[source] = now + period_s

    @property
    def is_complete(self) -> bool:
        return not self._awaited

    def end(self) -> None:
        self._awaited = None
