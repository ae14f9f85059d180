"""How far a gateway has seen each log committed. Disks that all go back look sound, unless it outlives them."""

import asyncio
import contextlib
from pathlib import Path

from msgspec import Struct

from kestrel.cluster import identity
from kestrel.cluster.records import WITNESSES
from kestrel.cluster.view import ClusterView
from kestrel.errors import Damaged, NotLeader, Unavailable
from kestrel.log.candidate import LEAST_SKIP
from kestrel.log.route import Witness
from kestrel.meta import codec
from kestrel.times import until_tick
from kestrel.troubles import Troubles

LOOK_EVERY_S = 0.25
"""Replicas need the store in order to start, and then wait a second before a takeover."""
FILE_NAME = "acknowledged"
KEEP_EVERY_S = 1.0
LOST = (
    "its disks have gone back, and it has lost events that this gateway had acknowledged. "
    "Have ad servers send again what they have, and then restart this node"
)


class _Kept(Struct, frozen=True):
    cluster: str
    newest: dict[int, tuple[int, int]]


class Acknowledged:
    def __init__(self, view: ClusterView, troubles: Troubles) -> None:
        self._view, self._troubles = view, troubles
        self._newest: dict[int, tuple[int, int]] = {}
        """A position and its log time, by partition."""
        self._before_skip: dict[int, int] = {}
        """The newest from before positions were last skipped."""
        self._owed = False
        """The store has been down, and has not been told since."""

    def note(self, partition: int, position: int, time: int) -> None:
        newest, _ = self._newest.get(partition, (0, 0))
        if position > newest:
            self._newest[partition] = position, time
            if position - newest > LEAST_SKIP // 2:
                self._before_skip[partition] = newest

    def review(self) -> None:
        """Raises an alarm over a takeover that came before anyone could tell the store."""
        self._newest = {log: newest for log, newest in self._newest.items() if not self._view.has_ended(log)}
        for partition, (position, _) in self._newest.items():
            loss = route.loss if (route := self._view.routes.get(partition)) else None
            seen = position, self._before_skip.get(partition, 0)
            if loss and not loss.ordered and any(loss.end < each <= loss.resume for each in seen):
                self._troubles.note(f"recovery of partition {partition}", Unavailable(LOST))

    async def run(self) -> None:
        path = await asyncio.to_thread(identity.usable_path, self._view.folder, FILE_NAME)
        with contextlib.suppress(OSError, Damaged):
            kept = codec.decode(await asyncio.to_thread(path.read_bytes), _Kept, str(path))
            for partition in kept.newest.keys() & self._view.routes if kept.cluster == self._view.cluster.id else ():
                self._note_earlier(partition, *kept.newest[partition])
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep(path))
            await self._watch()

    def _note_earlier(self, partition: int, position: int, time: int) -> None:
        since, self._owed = self._newest.pop(partition, (0, 0)), True
        self.note(partition, position, time)
        self.note(partition, *since)

    async def _keep(self, path: Path) -> None:
        """On this node's disk while the store can't have it, since that disk may not go back with the others."""
        written: bytes | None = None
        while True:
            await asyncio.sleep(until_tick(KEEP_EVERY_S))
            content = codec.encode(_Kept(self._view.cluster.id, self._newest)) if self._owed else b""
            with contextlib.suppress(OSError):
                if content != written:
                    await asyncio.to_thread(_put, path, content)
                    written = content

    async def _watch(self) -> None:
        """Once the store is back from an outage, tells it what the leaders may no longer be there to tell."""
        while True:
            self.review()
            self._owed = bool(self._newest) and (self._owed or bool(self._view.meta.problem))
            if self._owed:
                with contextlib.suppress(Unavailable):
                    await self._tell_store()
                    self._owed = False
            await asyncio.sleep(until_tick(LOOK_EVERY_S))

    async def _tell_store(self) -> None:
        """Any later term holds an earlier one's commits, so the witness is true whichever term it came from."""
        view = self._view
        stored = {item.key: item.value for item in (await view.meta.snapshot(WITNESSES)).items}
        for partition, (position, time) in list(self._newest.items()):
            key, route, witness = f"{WITNESSES}{partition}", view.routes.get(partition), Witness()
            with contextlib.suppress(KeyError, Damaged):
                witness = codec.decode(stored[key], Witness, key)
            if route and position > witness.least_end(route):
                with contextlib.suppress(NotLeader):
                    await view.witness(partition, Witness(route.term, position, time), durable=True)


def _put(path: Path, content: bytes) -> None:
    if content:
        identity.write_private(path, content)
    else:
        path.unlink(missing_ok=True)
