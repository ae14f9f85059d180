"""Sends a message to each of many feeds in one pass, with no Python call for each. See `journal/cheaper-readers.md`."""

import math
from collections.abc import Sequence

from kestrel.http._sockets import write_answers
from kestrel.http.messages import Feed
from kestrel.http.sockets import Socket, with_room
from kestrel.times import uptime

_LEAST_TIME_S = 1.0
"""An encrypted message that misses its time ends its connection. So one with less time is left to `Feed.send`."""


def send_each(feeds: Sequence[Feed], chunks: Sequence[bytes], good_until: float, fresh_until: float) -> list[int]:
    """Each chunk is a message's `chunk_of`, or empty. The feeds are one server's. The times are as in `Response`.

    Returns the indexes of the messages that the caller must still send, with `Feed.send`.
    """
    ready = [at for at, feed in enumerate(feeds) if feed.socket and not feed.congested and chunks[at]]
    left = [*set(range(len(feeds))).difference(ready)] if len(ready) < len(feeds) else []
    if not ready:
        return left
    write_each = outbox.write_each if (outbox := feeds[ready[0]].outbox) else _write_each
    untried = write_each([feeds[at].socket for at in ready], [chunks[at] for at in ready], good_until, fresh_until)
    return left + [ready[at] for at in untried]


def _write_each(sockets: list[Socket], chunks: list[bytes], good_until: float, fresh_until: float) -> list[int]:
    """Straight to the clients. Only a message that is not encrypted yet can be given another age."""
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
