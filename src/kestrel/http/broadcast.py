"""Sends a message to each of many feeds in one pass, with no Python call for each. See `journal/cheaper-readers.md`."""

import math
from collections.abc import Sequence

from kestrel import limits
from kestrel.http._sockets import write_answers
from kestrel.http.messages import Feed
from kestrel.http.sockets import Socket, with_room
from kestrel.times import uptime

MESSAGE_BYTES = 32 * limits.KIB
"""A longer one is left to `Feed.send`."""
_LEAST_TIME_S = 1.0
"""An encrypted message that misses its time ends its connection. So one with less time is left to `Feed.send` too."""


def send_each(feeds: Sequence[Feed], messages: Sequence[bytes], good_until: float, fresh_until: float) -> list[int]:
    """The feeds are one server's, and each is named once. The times are as in `Response`.

    Returns the indexes of the messages that the caller must still send, with `Feed.send`.
    """
    if not feeds:
        return []
    left, indexes, sockets, chunks, outbox = list[int](), list[int](), list[Socket](), list[bytes](), None
    for index, (feed, message) in enumerate(zip(feeds, messages, strict=True)):
        if (socket := feed.socket) is None or feed.congested or not 0 < (size := len(message)) <= MESSAGE_BYTES:
            left.append(index)
        else:
            outbox = feed.outbox
            indexes.append(index)
            sockets.append(socket)
            chunks.append(b"%x\r\n%b\r\n" % (size, message))
    untried = (outbox.write_each if outbox else _write_each)(sockets, chunks, good_until, fresh_until)
    return left + [indexes[at] for at in untried]


def _write_each(sockets: list[Socket], chunks: list[bytes], good_until: float, fresh_until: float) -> list[int]:
    """Straight to the clients. Only a message that is not encrypted yet can be given another age."""
    if not sockets:
        return []
    deadline, has_tls = min(good_until, fresh_until), sockets[0].tls is not None
    if sockets[0].is_relayed or (has_tls and deadline < uptime() + _LEAST_TIME_S):
        return [*range(len(sockets))]
    roomy = with_room(sockets) if has_tls and deadline < math.inf else None
    clear = [
        at
        for at, each in enumerate(sockets)
        if not (each.unsent_bytes or each.waiting or each.descriptor < 0)
        and (each.tls is not None) == has_tls
        and (roomy is None or each.descriptor in roomy)
    ]
    untried = [*set(range(len(sockets))).difference(clear)]
    for place, rest in write_answers([sockets[at] for at in clear], [chunks[at] for at in clear], deadline):
        socket = sockets[at := clear[place]]
        if rest is None or (not has_tls and len(rest) == len(chunks[at])):
            untried.append(at)
        elif has_tls and uptime() > deadline:
            socket.abort("outdated")
        else:
            socket.keep_rest(rest)
    return untried
