"""What Kestrel needs from a metadata store. Every failure to reach one is an `Unavailable`."""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Callable, Coroutine, Mapping
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")
Attempt = Callable[[], Coroutine[Any, Any, T]]

ABSENT = 0
"""The revision of a key that does not exist."""
MAX_KEYS_IN_COMMIT = 128
"""etcd's default limit on the comparisons, and on the writes, of one transaction."""


class Item(NamedTuple):
    key: str
    value: bytes
    """Never empty, except in `Changes`, where empty means deleted."""
    revision: int
    """When it last changed, on a counter that the whole store shares."""


class Changes(NamedTuple):
    items: list[Item]
    revision: int
    """The watcher has now heard of everything up to here."""
    complete: bool = False
    """True: `items` is all there is under the prefix, and any other key is gone."""


class Quorum(NamedTuple):
    """Which of a replicated store's servers fail to answer."""

    failures: tuple[str, ...] = ()
    """One for each such server, in words for an operator."""
    survives_a_loss: bool = False
    """Whether the store would still be usable if one more server failed."""


class MetaStore(ABC):
    """Reads and writes are linearizable."""

    problem = ""
    """Why the store can't be used, as last seen. Empty while it can."""
    patience_s = 2.0
    """How long a watch may be silent before it checks that the store is still there."""
    operations = 0
    """Requests made so far."""

    @abstractmethod
    async def get(self, key: str) -> Item | None: ...

    @abstractmethod
    async def snapshot(self, prefix: str) -> Changes:
        """Everything under `prefix`, in key order, at one revision."""

    @abstractmethod
    async def commit(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        """Writes all `values` (an empty one deletes) if each expected key is at its revision.

        Returns the new revision, or 0 if nothing was written. After an `Unavailable` either may be the case.
        """

    @abstractmethod
    def watch(self, prefix: str) -> AsyncGenerator[Changes, None]:
        """A complete snapshot, then changes in order, for ever. It waits out failures, and may start over."""

    @abstractmethod
    async def close(self) -> None: ...

    async def commit_lazily(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        """As `commit`, but a power cut may undo it."""
        return await self.commit(expect, values)

    async def commit_and_get(
        self, expect: Mapping[str, int], values: Mapping[str, bytes], key: str
    ) -> tuple[int, Item | None]:
        """`commit_lazily`, and then `get` if that took effect."""
        revision = await self.commit_lazily(expect, values)
        return revision, await self.get(key) if revision else None

    async def hurry(self, attempt: Attempt[T]) -> T:
        """Runs requests that a takeover waits for. It must be harmless to run several attempts at once."""
        return await attempt()

    async def check_quorum(self) -> Quorum:
        """Asks each of the store's servers, if it has any."""
        return Quorum()

    async def read_clock(self) -> int | None:
        """A time that most of the store's servers have not passed, in epoch milliseconds, if it has any that answer."""
        return None

    async def namespaces(self) -> tuple[str, ...]:
        """All that share this store."""
        return ()

    async def list(self, prefix: str) -> list[Item]:
        return (await self.snapshot(prefix)).items

    async def cas(self, key: str, value: bytes, revision: int) -> bool:
        return bool(await self.commit({key: revision}, {key: value}))

    async def delete(self, key: str, revision: int) -> bool:
        return await self.cas(key, b"", revision)


def end_of(prefix: str) -> str:
    """The first key after all those that start with `prefix`."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)
