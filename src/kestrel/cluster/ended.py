"""Which keys of the metadata store belong to stripes that have ended. Only those logs' keys are ever deleted."""

from collections.abc import Mapping
from typing import Protocol

from kestrel.cluster import layouts
from kestrel.cluster.records import PLANS, ROUTES, SHARED
from kestrel.errors import Damaged
from kestrel.meta import codec
from kestrel.timeline.stripes import home_of, is_stripe


class Stored(Protocol):
    @property
    def value(self) -> bytes: ...


def stripe_of(key: str) -> int | None:
    """The stripe whose route or plan has this key."""
    number = key.rpartition("/")[2]
    return int(number) if key.startswith((ROUTES, PLANS)) and number.isdecimal() and is_stripe(int(number)) else None


def has_ended(store: Mapping[str, Stored], log: int | None) -> bool:
    """Only its home's layout says so. A route that is merely absent may have been lost."""
    if log is None:
        return False
    stored = store.get(key := f"{SHARED}{layouts.LAYOUTS}{home_of(log)}")
    try:
        return bool(stored and stored.value and layouts.decode(codec.unwrap(stored.value, key)).has_ended(log))
    except Damaged:
        return False
