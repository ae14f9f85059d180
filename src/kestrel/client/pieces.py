"""Chooses how many events to send at once.

A body may take its leaders longer than a gateway waits, as under a slow rule. It is then written but unconfirmed, and
would be so at every try.
"""

import sys


class PieceSize:
    """Requests that are in flight together may share one, and then change it by one step."""

    def __init__(self) -> None:
        self.most = sys.maxsize
        self._timeouts = 0

    def note(self, sent: int, left: int, timed_out: bool) -> None:
        """A single timeout changes nothing, since a takeover may cause one."""
        if left < sent:
            self._timeouts = 0
        elif timed_out:
            self._timeouts += 1
            if self._timeouts > 1:
                self.most = min(self.most, max(1, sent // 2))
        if not left:
            self.most = max(self.most, sent + 1 + sent // 4)
