"""Lets the advertisers whose fresh events are refused back off, while the others' go on."""

import msgspec

FORGET_AFTER_S = 30.0
"""Without any refusal. It is longer than any rest."""


class _Named(msgspec.Struct):
    advertiser: msgspec.Raw = msgspec.Raw()


def advertiser_of(event: bytes) -> bytes:
    """As JSON, since the event may be invalid."""
    try:
        return bytes(msgspec.json.decode(event, type=_Named).advertiser)
    except (msgspec.DecodeError, RecursionError, UnicodeError):
        return b""


class Rest:
    def __init__(self) -> None:
        self._refused: set[bytes] = set()
        self._refused_at = self._until = float("-inf")

    def divide(self, events: list[bytes], now: float) -> tuple[list[bytes], list[bytes]]:
        """Those to send, and those that rest."""
        if now >= self._until:
            return events, []
        divided: tuple[list[bytes], list[bytes]] = [], []
        for event in events:
            divided[advertiser_of(event) in self._refused].append(event)
        return divided

    def note(self, sent: list[bytes], refused: list[bytes], now: float) -> None:
        if now - self._refused_at > FORGET_AFTER_S:
            self._refused.clear()
        if self._refused:
            self._refused.difference_update(map(advertiser_of, sent))
        if refused:
            self._refused.update(map(advertiser_of, refused))
            self._refused_at = now

    def begin(self, delay: float, now: float) -> bool:
        """False if one is under way. Then others are refused too, and the cluster may be overloaded."""
        if now < self._until:
            return False
        self._until = now + delay
        return True
