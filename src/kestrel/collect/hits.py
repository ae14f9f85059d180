"""Decides what a request for a tracking link is answered, and which event it makes. Pure."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum
from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

from kestrel.collect.tickets import NOT_FIELDS, BadTicket, Ticket, read_ticket
from kestrel.limits import KIB, NAME_BYTES

USER_AGENT_BYTES = KIB
GIF = b"GIF89a\1\0\1\0\x80\0\0\0\0\0\xff\xff\xff!\xf9\4\1\0\0\0\0,\0\0\0\0\1\0\1\0\0\2\2D\1\0;"
_OWN_FIELDS = NOT_FIELDS | {"user", "ip", "user_agent", "publisher", "server"}
"""No parameter sets one of these. The required fields are claims, which no parameter replaces."""
_PURPOSES = frozenset({b"sec-purpose", b"purpose", b"x-purpose", b"x-moz"})
"""The standard header, and those that browsers sent before it."""

Network = IPv4Network | IPv6Network


class Request(NamedTuple):
    method: bytes
    target: bytes
    headers: dict[bytes, bytes]
    """By name in lower case. The values of a repeated header are joined with commas."""
    peer: str


class Answer(NamedTuple):
    status: int
    headers: bytes = b""
    """Whole lines."""
    body: bytes = b""


class Outcome(IntEnum):
    QUEUED = 0
    REDIRECTED_UNQUEUED = 1
    REFUSED_UNQUEUED = 2
    BAD_TICKET = 3
    EXPIRED = 4
    HEAD_OR_PREFETCH = 5
    REPEATED = 6


class Hit(NamedTuple):
    outcome: Outcome
    """`QUEUED` if the event is to be queued."""
    answer: Answer
    event: dict[str, Any] | None = None


def text_answer(status: int, text: str, headers: bytes = b"") -> Answer:
    kind = b"Content-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\n"
    return Answer(status, kind + headers, text.encode(errors="replace") + b"\n")


_PIXEL, _NOTHING = Answer(200, b"Content-Type: image/gif\r\n", GIF), Answer(204)
_NOT_QUEUED = text_answer(503, "the collector's queue is full or can't be written", b"Retry-After: 1\r\n")
_ASK_AGAIN = text_answer(503, "a tracking link can't be prefetched as a page; ask again when it is followed")


def after_queueing(hit: Hit, is_queued: bool, is_repeat: bool = False) -> tuple[Outcome, Answer]:
    status, headers, body = hit.answer
    if is_queued:
        marked = Answer(status, headers + b"Kestrel-Queued: true\r\n", body)
        return Outcome.REPEATED if is_repeat else Outcome.QUEUED, marked
    return (Outcome.REDIRECTED_UNQUEUED, hit.answer) if status == 302 else (Outcome.REFUSED_UNQUEUED, _NOT_QUEUED)


@dataclass
class Links:
    keys: Sequence[bytes] = field(repr=False)
    proxies: Sequence[Network] = ()

    def hit(self, request: Request, now_ms: int) -> Hit:
        """For a target that begins with `/t/`."""
        path, _, query = request.target.partition(b"?")
        written_type, _, token = path.removeprefix(b"/t/").partition(b"/")
        kind = written_type.decode("latin-1")
        try:
            ticket = read_ticket(token, self.keys)
            if kind not in ticket.claims.types:
                raise BadTicket("the ticket's types don't include this one")
        except BadTicket as error:
            return Hit(Outcome.BAD_TICKET, text_answer(403, str(error)))
        answer = _answer(kind, ticket)
        if request.method == b"HEAD":
            return Hit(Outcome.HEAD_OR_PREFETCH, answer)
        if not _PURPOSES.isdisjoint(request.headers):
            # A browser reuses a prefetched page for the real click in spite of `no-store`, unless it was an error.
            is_page = request.headers.get(b"sec-fetch-mode") == b"navigate"
            return Hit(Outcome.HEAD_OR_PREFETCH, _ASK_AGAIN if is_page else answer)
        if not ticket.is_current(now_ms / 1000):
            return Hit(Outcome.EXPIRED, answer)
        event: dict[str, Any] = {**ticket.fields, "type": kind, "seen": now_ms}
        if ticket.claims.ip in (None, ""):
            event["ip"] = self._visitor(request)
        if ticket.claims.user_agent in (None, "") and (agent := request.headers.get(b"user-agent")):
            event["user_agent"] = agent[:USER_AGENT_BYTES].decode(errors="replace")
        if query and ticket.claims.query:
            for name, value in parse_qsl(query.decode(errors="replace")):
                if name in ticket.claims.query and name not in _OWN_FIELDS:
                    event.setdefault(name, value.encode()[:NAME_BYTES].decode(errors="ignore"))
        return Hit(Outcome.QUEUED, answer, event)

    def _visitor(self, request: Request) -> str:
        """Each trusted proxy vouches for the address before its own. A visitor can write all that is further left."""
        visitor = request.peer
        if self.proxies and (address := _address(visitor)):
            for entry in reversed(request.headers.get(b"x-forwarded-for", b"").split(b",")):
                if not any(address in network for network in self.proxies):
                    break
                if (address := _address(entry.strip()[:64].decode("latin-1"))) is None:
                    break
                visitor = str(address)
        return visitor


def _answer(kind: str, ticket: Ticket) -> Answer:
    if kind == "impression":
        return _PIXEL
    if kind == "click" and (location := ticket.location):
        return Answer(302, b"Location: %b\r\n" % location)
    return _NOTHING


@lru_cache(4096)
def _address(text: str) -> IPv4Address | IPv6Address | None:
    """Some proxies add the port."""
    if text.startswith("["):
        text = text[1:].partition("]")[0]
    elif text.count(":") == 1:
        text = text.partition(":")[0]
    with suppress(ValueError):
        address = ip_address(text)
        return getattr(address, "ipv4_mapped", None) or address
    return None
