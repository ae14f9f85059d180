"""Whether a gateway accepts new connections freely, or only as fast as it serves them. Pure.

Refusing a large enough crowd that comes straight back takes most of the time, so it hardly gets smaller. Only the
kernel can keep it out for nothing, by ignoring its attempts to connect. That hits light clients as well, so it is the
last resort.
"""

import math

CROWD = 4096
"""So many new connections can wait in the kernel, and a smaller crowd is always answered."""
_STEADY_S = 1.2
"""A client's kernel tries again after a second."""
_LONGEST_S = 20.0
"""Then it accepts freely, and measures the crowd again."""


class Gate:
    def __init__(self) -> None:
        self.is_narrow = False
        self._changed_at, self._wrong_since = -math.inf, math.inf

    def review(self, unaccepted: int, accepted: int, now: float) -> None:
        """After each slice of accepting, with how many new connections still wait."""
        is_wanted = unaccepted > 0 and (self.is_narrow or unaccepted + accepted > CROWD)
        self._wrong_since = math.inf if is_wanted == self.is_narrow else min(self._wrong_since, now)
        if now > self._wrong_since + _STEADY_S or (self.is_narrow and now > self._changed_at + _LONGEST_S):
            self.is_narrow, self._changed_at, self._wrong_since = not self.is_narrow, now, math.inf
