"""Lets the advertisers whose fresh events are refused back off, while the others' go on."""

import msgspec

from kestrel.client.watchdog import LEADERLESS_S

FORGET_AFTER_S = 30.0
"""Without any refusal. It is longer than any rest."""


class _Named(msgspec.Struct):
    advertiser: msgspec.Raw = msgspec.Raw()


def advertiser_of(event: bytes) -> bytes:
    """As JSON, since the event may be invalid."""
    return bytes(msgspec.json.decode(event, type=_Named).advertiser)


def _divided(events: list[bytes], advertisers: set[bytes]) -> tuple[list[bytes], list[bytes]]:
    divided: tuple[list[bytes], list[bytes]] = [], []
    for event in events:
        divided[advertiser_of(event) in advertisers].append(event)
    return divided


class Rest:
    def __init__(self) -> None:
        self._refused: set[bytes] = set()
        self._refused_at = self._until = float("-inf")

    def divide(self, events: list[bytes], now: float) -> tuple[list[bytes], list[bytes]]:
        """Those to send, and those that rest."""
        return _divided(events, self._refused) if now < self._until else (events, [])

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


class Leaderless:
    """The advertisers whose events a gateway holds while it waits for a leader. A request with one is answered late."""

    def __init__(self) -> None:
        self._names: set[bytes] = set()
        self._refused_at = float("-inf")

    def divide(self, events: list[bytes], now: float) -> tuple[list[bytes], list[bytes]]:
        """The others' events, and theirs."""
        if now - self._refused_at > FORGET_AFTER_S:
            self._names.clear()
        return _divided(events, self._names) if self._names else (events, [])

    def note(self, sent: list[bytes], refused: list[bytes], sent_at: float, now: float) -> None:
        """If one gets through, all are tried again, since the client doesn't know who shares its partition."""
        is_late = bool(refused) and now - sent_at >= LEADERLESS_S
        if self._names or is_late:
            names = set(map(advertiser_of, refused))
            if not self._names.isdisjoint(set(map(advertiser_of, sent)) - names):
                self._names.clear()
            if is_late:
                self._names |= names
                self._refused_at = now
