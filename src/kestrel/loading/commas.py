"""Whether a file writes decimal commas. If it does, the point in `750.000` may group thousands."""

import threading
from collections.abc import Callable
from functools import cache

from kestrel.errors import Invalid


class DecimalCommas:
    """The parts of a file share it, from any thread."""

    def __init__(self, search: Callable[[], bool] | None = None) -> None:
        """`search` reads the whole file for one. A pipe has none, since it can be read only once."""
        self._search, self._lock = search and cache(search), threading.Lock()
        self._seen, self._guessed_line = False, 0

    def note(self) -> None:
        with self._lock:
            self._seen = True
            if self._guessed_line:
                raise Invalid(
                    f"the input has decimal commas, but from line {self._guessed_line:,} on, amounts like 750.000 "
                    "were read with a decimal point; check those rows, and import a file instead of a pipe"
                )

    def are_elsewhere(self, line: int) -> bool:
        """For an amount in that line, whose own part shows neither mark."""
        with self._lock:
            if not (self._seen or self._search):
                self._guessed_line = min(self._guessed_line or line, line)
            return self._seen or bool(self._search and self._search())
