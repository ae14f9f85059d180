"""Chooses the gateway for each request."""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass

FIRST_REST_S = 1.0
LONGEST_REST_S = 30.0
LONGEST_ADVISED_REST_S = 600.0
"""A slow machine goes on advising its senders to leave, and each probe of it is a slow request."""
DISMISSED_S = 10.0
"""A gateway that is slow or busier than its peers closes some connections. Their senders use others for this long."""


@dataclass
class _Health:
    rest: float = 0.0
    resting_until: float = 0.0
    failed_at: float = float("-inf")
    is_silent: bool = False
    """It let a request wait in vain, and has not answered since."""


class Gateways:
    """Takes the healthy gateways in turn. One that failed rests, for longer each time, until nothing else is left.

    A request that was in flight when its gateway failed met the same incident, so its outcome changes nothing.
    """

    def __init__(self, urls: Sequence[str]) -> None:
        self._health = {url: _Health() for url in urls}
        self.urls = list(self._health)
        self._turn = random.randrange(len(urls))
        self._preferred: str | None = None
        self._kept_alive: set[str] = set()
        self._dismissed_until = dict.fromkeys(urls, 0.0)
        self.ever_answered = False

    def __len__(self) -> int:
        return len(self._health)

    def choose(self) -> str:
        if preferred := self._preferred:
            self._preferred = None
            return preferred
        now = time.monotonic()
        ready = [url for url, health in self._health.items() if health.resting_until <= now]
        if ready := [url for url in ready if self._dismissed_until[url] <= now] or ready:
            self._turn += 1
            url = ready[self._turn % len(ready)]
        else:
            url = min(self._health, key=lambda url: self._health[url].resting_until - self._health[url].rest)
        if (health := self._health[url]).rest:
            # One request probes a suspect; the others need not wait on it too.
            health.resting_until = now + health.rest
        return url

    def must_show_life(self, url: str) -> bool:
        """Whether to ask its `/readyz` first. A request to a frozen gateway would be seconds late."""
        return self._health[url].is_silent and any(not each.rest for each in self._health.values())

    def showed_life(self, url: str) -> None:
        """It gets a request at its next turn. If that fails too, its rest goes on doubling."""
        self._health[url].is_silent, self._health[url].resting_until = False, 0.0

    @property
    def any_ready(self) -> bool:
        now = time.monotonic()
        return any(health.resting_until <= now for health in self._health.values())

    def answered(self, url: str, sent_at: float, avoid: bool = False, closes: bool = False) -> None:
        """With `avoid`, the gateway said that others are better. With `closes`, it ended the connection."""
        self.ever_answered = True
        if not closes:
            self._kept_alive.add(url)
        elif url in self._kept_alive:  # A proxy that ends every connection means nothing by it.
            self._kept_alive.remove(url)
            self._dismissed_until[url] = time.monotonic() + DISMISSED_S
        if avoid:
            self.failed(url, sent_at, LONGEST_ADVISED_REST_S)
        elif sent_at >= self._health[url].failed_at:
            self._health[url] = _Health()

    def prefer(self, url: str) -> None:
        """It has just proved ready, so the next request goes there."""
        self._health[url] = _Health()
        self._preferred = url

    def failed(self, url: str, sent_at: float, longest_s: float = LONGEST_REST_S, is_silent: bool = False) -> None:
        if sent_at >= (health := self._health[url]).failed_at:
            rest, now = min(max(2 * health.rest, FIRST_REST_S), longest_s), time.monotonic()
            self._health[url] = _Health(rest, now + rest, now, is_silent)
