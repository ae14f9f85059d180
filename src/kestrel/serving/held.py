"""The pieces of large answers, kept at the node that made them until their gateways have fetched them."""

import asyncio
import contextlib
import secrets
from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from kestrel import limits
from kestrel.errors import Overloaded, Unavailable
from kestrel.net.callers import Caller, current_caller
from kestrel.net.rpc import Network

FORGET_AFTER_S = 2 * limits.STALLED_READER_S
REMIND_EVERY_S = FORGET_AFTER_S / 6
_SHARES = 4


@contextlib.contextmanager
def reminding(network: Network, holder: str, reminder: object) -> Iterator[None]:
    """The gateway's side. It uses the link that fetches pieces, since closing that as idle would look like leaving."""
    timer: asyncio.TimerHandle

    def remind() -> None:
        nonlocal timer
        network.send(holder, reminder, bulk=True)
        timer = loop.call_later(REMIND_EVERY_S, remind)

    loop = asyncio.get_running_loop()
    timer = loop.call_later(REMIND_EVERY_S, remind)
    try:
        yield
    finally:
        timer.cancel()


@dataclass(slots=True)
class _Answer:
    advertiser: str
    pieces: deque[bytes]
    timer: asyncio.TimerHandle
    caller: Caller
    """Of the last call for it, or for one of its pieces."""


class HeldAnswers:
    def __init__(self) -> None:
        self._answers: dict[int, _Answer] = {}

    def _sizes(self) -> Counter[str]:
        sizes: Counter[str] = Counter()
        for answer in self._answers.values():
            sizes[answer.advertiser] += sum(map(len, answer.pieces))
        return sizes

    def _make_room(self, fits: Callable[[], bool]) -> bool:
        """An answer whose caller has left stays until its room is needed, since it may only have lost a connection."""
        abandoned = [ticket for ticket, answer in self._answers.items() if answer.caller.has_left]
        while not fits():
            if not abandoned:
                return False
            self.drop(abandoned.pop(0))
        return True

    def check_room(self, advertiser: str) -> None:
        """Before the work is done. An advertiser that holds little is let in, since its answer may be small."""
        if not self._make_room(lambda: self._sizes()[advertiser] < limits.HELD_ANSWER_BYTES // _SHARES):
            raise Overloaded("this advertiser's earlier large answers are still being read; try again after them")

    def hold(self, advertiser: str, pieces: list[bytes]) -> int:
        most = limits.HELD_ANSWER_BYTES - sum(map(len, pieces))
        if not self._make_room(lambda: not self._answers or self._sizes().total() <= most):
            raise Overloaded("too many large answers are still being read; try again shortly")
        ticket = secrets.randbits(62)
        self._answers[ticket] = _Answer(advertiser, deque(pieces), self._timer(ticket), current_caller())
        return ticket

    def take(self, ticket: int) -> bytes:
        if (answer := self._answers.get(ticket)) is None:
            raise Unavailable("the rest of the answer is gone: it was fetched too slowly, or its node restarted")
        self.keep(ticket)
        answer.caller = current_caller()
        piece = answer.pieces.popleft()
        if not answer.pieces:
            self.drop(ticket)
        return piece

    def keep(self, ticket: int) -> None:
        if answer := self._answers.get(ticket):
            answer.timer.cancel()
            answer.timer = self._timer(ticket)

    def drop(self, ticket: int) -> None:
        if answer := self._answers.pop(ticket, None):
            answer.timer.cancel()

    def _timer(self, ticket: int) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(FORGET_AFTER_S, self.drop, ticket)
