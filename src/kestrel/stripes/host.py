"""What this package needs of the node that it runs in."""

import asyncio
from collections.abc import Coroutine
from typing import Any, Protocol, TypeVar

from kestrel.slowpath.host import Host as SlowPathHost
from kestrel.storage.wal import Wal

T = TypeVar("T")


class Host(SlowPathHost, Protocol):
    wal: Wal

    @property
    def closed(self) -> str: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...
