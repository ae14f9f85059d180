"""Recognises a new epoch's order that arrives again, by its `Idempotency-Key` header and its body.

A browser may send a request twice without telling the page. With a key, any number of copies make one epoch.
"""

from collections.abc import Sequence

from xxhash import xxh3_128

from kestrel.epochs.orders import Order
from kestrel.http.messages import Request


def digest_of(request: Request) -> str:
    """What all copies of the request share, or nothing if it has no key. Orders store this: never change it."""
    if not (key := request.headers.get("idempotency-key")):
        return ""
    digest = xxh3_128(f"{key}\n".encode())
    digest.update(request.body)
    return digest.hexdigest()


def made_by(digest: str, earlier: Sequence[Order]) -> int | None:
    """The number of the epoch that another copy of the request has made."""
    return next((order.epoch.number for order in earlier if order.request == digest), None) if digest else None
