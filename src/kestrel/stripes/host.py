"""What this package needs of the node that it runs in."""

import asyncio
from collections.abc import Coroutine
from typing import Any, Protocol, TypeVar

from kestrel.slowpath.host import Host as SlowPathHost

T = TypeVar("T")


class Host(SlowPathHost, Protocol):
    @property
    def closed(self) -> str: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...
