"""What one node has seen of the metadata store's shared keys. It shows when a store has gone back, and rebuilds it."""

import logging
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from kestrel.cluster.ended import has_ended, stripe_of
from kestrel.cluster.identity import read_private, usable_path
from kestrel.cluster.layouts import LAYOUTS
from kestrel.cluster.records import AGENCIES, CLUSTER, OUTDATED, PLANS, RECOVERIES, REVOKED, ROUTES, SHARED, Recoveries
from kestrel.errors import Damaged
from kestrel.meta import codec
from kestrel.meta.store import Changes, Item

log = logging.getLogger(__name__)

FILE_NAME = "metadata"
_NEVER_DELETED = (
    CLUSTER,
    RECOVERIES,
    ROUTES,
    PLANS,
    REVOKED,
    *(SHARED + key for key in ("epochs/", "restore", LAYOUTS)),
)


class _File(Struct, frozen=True):
    items: list[Item]
    format: Literal[1] = 1


def path_in(folder: Path) -> Path:
    return usable_path(folder, FILE_NAME)


def recoveries_in(items: Mapping[str, Item]) -> Recoveries:
    item = items.get(RECOVERIES)
    return codec.decode(item.value, Recoveries, RECOVERIES) if item else Recoveries()


def by_key(items: Iterable[Item]) -> dict[str, Item]:
    return {item.key: item for item in items}


def is_permanent(key: str) -> bool:
    return key.startswith(_NEVER_DELETED) and stripe_of(key) is None


def _piles_up(key: str) -> bool:
    return key.startswith(AGENCIES) or stripe_of(key) is not None


def contradicts(seen: Item, stored: Item) -> bool:
    """Whether `stored`, read after `seen`, can't be the same record or a later one."""
    return stored.revision < seen.revision or (stored.revision == seen.revision and stored.value != seen.value)


class Mirror:
    def __init__(self, items: Iterable[Item] = ()) -> None:
        self.items = by_key(items)
        """The newest value of each key. It is empty if the key was deleted."""

    @property
    def generation(self) -> int:
        """How often the store had been rebuilt. Revisions compare only within one generation."""
        return len(recoveries_in(self.items).terms)

    def newest(self) -> Item | None:
        return max((item for item in self.items.values() if item.value), key=lambda item: item.revision, default=None)

    def take(self, items: Iterable[Item]) -> bool:
        """Returns whether any was news."""
        news = [
            item
            for item in items
            if item.key.startswith(SHARED)
            and item.key != OUTDATED
            and (item.value or not is_permanent(item.key))
            and (item.key not in self.items or self.items[item.key].revision < item.revision)
        ]
        self.items |= by_key(news)
        return bool(news)

    def take_snapshot(self, snapshot: Changes) -> bool:
        stored = by_key(snapshot.items)
        gone = [
            Item(key, b"", revision + 1)
            for key, value, revision in self.items.values()
            if value and key not in stored and revision < snapshot.revision
        ]
        return self.take([*snapshot.items, *gone])

    def is_superseded_by(self, snapshot: Changes) -> bool:
        return len(recoveries_in(by_key(snapshot.items)).terms) > self.generation

    def lacking_in(self, snapshot: Changes) -> str:
        """How a snapshot, taken after all this was seen, falls short of it. Empty if it doesn't."""
        stored = by_key(snapshot.items)
        if self.items and CLUSTER not in stored:
            return "is empty"
        if OUTDATED in stored:
            return "is older than the nodes' disks"
        if self.is_superseded_by(snapshot):
            return ""
        for key, seen in self.items.items():
            if key in stored:
                behind = contradicts(seen, stored[key])
            elif stripe := stripe_of(key):
                behind = not has_ended(stored, stripe)
            else:
                behind = bool(seen.value) and (is_permanent(key) or snapshot.revision <= seen.revision)
            if behind:
                return f"is older than the nodes' disks (it lacks the latest {key.removeprefix(SHARED)})"
        return ""

    def encode(self) -> bytes:
        """Deleted stripes and agencies' lists are left out, since they would pile up.

        A stripe's layout says that it has ended, and a list is of no use once its token has.
        """
        kept = [item for item in self.items.values() if item.value or not _piles_up(item.key)]
        return codec.wrap(msgspec.msgpack.encode(_File(kept)))

    @classmethod
    def read(cls, folder: Path) -> "Mirror":
        """A damaged copy counts as none: the other nodes have theirs."""
        path = path_in(folder)
        try:
            return cls(msgspec.msgpack.decode(codec.unwrap(read_private(path), str(path)), type=_File).items)
        except FileNotFoundError:
            return cls()
        except Damaged as error:
            log.warning("%s; taking a new copy from the metadata store", error)
            return cls()
