"""Group commit across sources that act at about the same moment. Pure."""

from collections.abc import Hashable


class Gathering:
    """Expects the sources that took part last time. The owner acts once it `is_complete`, or after a short limit."""

    def __init__(self) -> None:
        self._awaited: set[Hashable] = set()
        self._present: set[Hashable] = set()

    def arrive(self, source: Hashable) -> None:
        self._awaited.discard(source)
        self._present.add(source)

    @property
    def is_complete(self) -> bool:
        return not (self._present and self._awaited)

    def end(self) -> None:
        if self._present:
            self._awaited, self._present = self._present, set()
