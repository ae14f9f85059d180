"""A consumer's events that were rejected for a cause that may pass. A sender tries them again from a queue on disk.

So their offsets can be committed. Otherwise one misspelt type would have each restart read hours of messages again.
"""

import os
from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from itertools import count
from pathlib import Path

from kestrel.client.sender import AsyncSender
from kestrel.client.transport import Transport
from kestrel.errors import Conflict, Invalid, KestrelError
from kestrel.limits import MIB
from kestrel.storage.descriptors import open_descriptor

BUFFER_BYTES = 256 * MIB
_CLOSE_S = 2.0


class DeferredEvents:
    def __init__(self, transport: Transport, rejects: Path, group: str) -> None:
        """Its queue lies beside the file of rejects. Beside a pipe, a terminal or /dev/stdout, it is in memory."""
        is_file = not open_descriptor(rejects) and (rejects.is_file() or not rejects.exists())
        self._transport, self._folder = transport, Path(f"{rejects}.retry") if is_file else None
        self._prefix = f"group-{sha256(group.encode(errors='replace')).hexdigest()[:16]}-"
        """Another group's events may be meant for another cluster."""
        self._senders: list[AsyncSender] = []
        self._own: AsyncSender | None = None

    @property
    def taken(self) -> int:
        """How many the cluster has taken after all."""
        stats = [each.stats for each in self._senders]
        return sum(each.saved + each.pending - each.resent for each in stats)

    def resume(self) -> None:
        """Takes over the queues of the group's consumers that have ended, and empties those from before 0.8.0."""
        for queue in (
            sorted([*self._folder.glob(f"{self._prefix}*"), *self._folder.glob("[0-9]*")]) if self._folder else ()
        ):
            with suppress(Conflict):
                sender = self._open(queue)
                self._own = sender if queue.name.startswith(self._prefix) else self._own

    def add(self, events: Sequence[bytes]) -> None:
        """One that finds no room is left to the file of rejects."""
        numbers = count()
        for event in events:
            while self._own is None:
                with suppress(Conflict):  # Consumers that share a folder each have a queue of their own.
                    self._own = self._open(self._folder and self._folder / f"{self._prefix}{next(numbers)}")
            with suppress(Invalid):  # It has another flaw too.
                self._own.offer(event)

    async def sync(self) -> bool:
        return all([await each.sync() for each in self._senders])

    async def close(self) -> None:
        for each in self._senders:
            with suppress(KestrelError):  # The file of rejects has them all.
                await each.close(_CLOSE_S)

    def _open(self, queue: Path | None) -> AsyncSender:
        sender = AsyncSender(
            self._transport,
            _CLOSE_S,
            on_rejected=lambda _: None,
            queue_dir=queue,
            rejects=os.devnull,
            buffer_bytes=BUFFER_BYTES,
        )
        self._senders.append(sender)
        return sender
