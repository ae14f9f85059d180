"""Tells a client that reads slowly from one that has stopped. Pure: the caller supplies the time."""

from kestrel import limits

_PATIENT_STEPS = 3
"""TCP shows a slow reader's progress in uneven steps. It may take this many times as long as for its slowest so far."""


class Progress:
    __slots__ = ("_moved_at", "_step_s", "_untaken")

    def __init__(self) -> None:
        self._moved_at = self._step_s = 0.0
        self._untaken = 0

    def set_untaken(self, untaken: int, now: float) -> None:
        """Call it when output begins to wait for the client, and with 0 when it no longer does."""
        if self._untaken and not untaken:
            self._note_step(now)
        self._untaken, self._moved_at = untaken, now

    def has_stalled(self, untaken: int, now: float) -> bool:
        """Call it about once a second, with the bytes that the client has yet to take."""
        before, self._untaken = self._untaken, untaken
        if untaken < before:
            self._note_step(now)
        return bool(untaken) and now - self._moved_at > max(limits.STALLED_READER_S, _PATIENT_STEPS * self._step_s)

    def _note_step(self, now: float) -> None:
        self._step_s, self._moved_at = min(max(self._step_s, now - self._moved_at), limits.STALLED_READER_S), now
