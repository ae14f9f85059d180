"""An operator's wishes for each epoch. They live in the metadata store, and every leader follows them."""

from __future__ import annotations

from functools import lru_cache
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from kestrel.counting.epoch import Epoch
from kestrel.meta import codec

if TYPE_CHECKING:
    from kestrel.control.view import ClusterView

PREFIX = "epochs/"


class Order(Struct, frozen=True):
    epoch: Epoch
    replay_from: int | None = None
    activated: bool = False
    paused: bool = False
    cancelled: bool = False
    finished_events: int | None = None
    """Set once every partition is known to have switched."""
    format: Literal[1] = 1


FIRST = Order(Epoch(1), activated=True, finished_events=0)


def key_of(number: int) -> str:
    return f"{PREFIX}{number}"


@lru_cache(maxsize=64)
def decode(value: bytes) -> Order:
    return codec.parse(value, Order, "an epoch's order")


def known(view: ClusterView, number: int) -> Order | None:
    value = view.documents.get(key_of(number))
    return decode(value) if value else None


def following(view: ClusterView, number: int) -> Order | None:
    """The first order after epoch `number` that was not cancelled."""
    while (order := known(view, number := number + 1)) and order.cancelled:
        pass
    return order


def newest_known(view: ClusterView) -> int:
    return max((int(key.removeprefix(PREFIX)) for key in view.documents if key.startswith(PREFIX)), default=1)
