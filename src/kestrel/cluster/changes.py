"""The newest change to the settings. The metadata store holds it, and each leader copies it into its log."""

from collections.abc import Mapping
from functools import lru_cache
from typing import Protocol

import msgspec

from kestrel.cluster.records import SHARED
from kestrel.errors import Invalid
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.settings import MINUTE_MS, Change, Settings
from kestrel.times import parse_duration, parse_time

KEY = "settings"
CHANGEABLE = ("lateness_ms", "retention_ms")


class _Stored(Change, frozen=True, forbid_unknown_fields=False):
    """The document also holds the history of changes, which no log does."""


class Known(Protocol):
    """What a `ClusterView` has heard from the store."""

    settings: Settings
    documents: dict[str, bytes]


class Store(Protocol):
    async def read(self, key: str) -> tuple[bytes | None, int]: ...

    async def write(self, key: str, value: bytes, revision: int) -> bool: ...


def check(settings: Settings) -> None:
    if settings.retention_ms < settings.lateness_ms + MINUTE_MS:
        raise Invalid("--retention must be at least a minute longer than --lateness, or open windows would expire")


def newest(documents: Mapping[str, bytes]) -> Change | None:
    return _decode(documents.get(KEY))


def added_types(view: Known) -> tuple[str, ...]:
    """It is one object for as long as the settings stay, and quick enough to ask for with each request."""
    change = _decode(view.documents.get(KEY))
    return (change.types or ()) if change else ()


def in_force(view: Known) -> Settings:
    """For display and early checks. Only a partition's timeline says which settings apply at a position."""
    change = newest(view.documents)
    return change.of(view.settings) if change else view.settings


def closed_at_last_change(view: Known, now_ms: int) -> int:
    """The first minute that was open then. For a change of 0.3.0, only the history beside it can say."""
    if (change := newest(view.documents)) is None or change.closed_until:
        return change.closed_until if change else 0
    history = msgspec.json.decode(view.documents[KEY]).get("history", ())
    times = ((min(parse_time(each["at"]), now_ms), parse_duration(each["before"]["lateness"])) for each in history)
    return max((Settings(lateness_ms=lateness).closed_until(at) for at, lateness in times), default=0)


async def were_made(meta: MetaStore) -> bool:
    """If so, the flags that a cluster is started with have no say in lateness and retention."""
    item = await meta.get(SHARED + KEY)
    return item is not None and bool(codec.unwrap(item.value, item.key))


async def read(store: Store) -> tuple[Change | None, int]:
    """With its revision, linearizably."""
    value, revision = await store.read(KEY)
    return _decode(value), revision


async def write(store: Store, change: Change, revision: int) -> bool:
    return await store.write(KEY, msgspec.json.encode(change), revision)


@lru_cache(maxsize=4)
def _decode(value: bytes | None) -> Change | None:
    return Change(*msgspec.structs.astuple(msgspec.json.decode(value, type=_Stored))) if value else None
