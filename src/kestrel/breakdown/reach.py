"""The gateway's side of `distinct=user`. `users.py` says how it works."""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from pickle import PickleBuffer

import numpy as np

from kestrel import limits
from kestrel.breakdown import users
from kestrel.breakdown.host import Host
from kestrel.breakdown.users import PAIR_BYTES, SLICES
from kestrel.errors import Invalid, Unavailable

_FOLDER = "breakdowns"


def forget_earlier(node: Host) -> None:
    """Deletes what a crash has left behind."""
    shutil.rmtree(node.view.folder / _FOLDER, ignore_errors=True)


class Reach:
    def __init__(self, node: Host, folder: Path, room: int, cells: int, width: int) -> None:
        self._node, self._folder, self._room, self._width = node, folder, room, width
        self.low, self.until = 0, SLICES
        """The slices of the present pass. They get fewer if their pairs don't fit."""
        self.users = np.zeros(cells, np.int64)
        self._held, self._turn = 0, asyncio.Lock()

    async def add(self, found: Sequence[bytes]) -> None:
        run = self._node.workers.read
        async with self._turn:
            kept = [*map(PickleBuffer, found[: self.until])]
            await run("breakdown", users.append, self._folder, kept)
            self._held += sum(map(len, found[: self.until])) // PAIR_BYTES
            if self._held > self._room:
                slices = self.low, self.until
                self._held, self.until = await run("breakdown", users.shrink, self._folder, slices, self._room // 2)
                if self.until < slices[1] and (self.until - self.low) * limits.BREAKDOWN_PASSES < SLICES:
                    raise self._too_many()

    async def end_pass(self) -> None:
        slices = self.low, self.until
        self.users = await self._node.workers.read(
            "breakdown", users.count, self._folder, slices, self._width, self.users
        )
        self.low, self.until, self._held = self.until, min(SLICES, 2 * self.until - self.low), 0

    def _too_many(self) -> Invalid:
        most = self._room // 2 * limits.BREAKDOWN_PASSES
        return Invalid(
            f"the rows and windows have over {most:,} users together, which is the limit"
            f"{' that the free space on this gateway allows' * (self._room < limits.USERS_ON_DISK)}; "
            "ask for a smaller top, a longer step, a shorter range or a narrower filter"
        )


@contextlib.asynccontextmanager
async def counting_users(node: Host, cells: int, width: int) -> AsyncIterator[Reach]:
    """All of a gateway's breakdowns together take no more than half of the disk space that the node can spare."""
    parent = node.view.folder / _FOLDER
    spare = (await asyncio.to_thread(shutil.disk_usage, parent.parent)).free - limits.FREE_DISK_BYTES
    if (room := min(limits.USERS_ON_DISK, spare // (2 * limits.BREAKDOWNS * PAIR_BYTES))) <= 0:
        raise Unavailable("this gateway's disk is too full to count users; try another")
    await asyncio.to_thread(parent.mkdir, exist_ok=True)
    folder = Path(await asyncio.to_thread(tempfile.mkdtemp, dir=parent))
    try:
        yield Reach(node, folder, room, cells, width)
    finally:
        node.spawn(_delete(folder))


async def _delete(folder: Path) -> None:
    """A job that is being stopped may still add a file."""
    for _ in range(3):
        await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        if not await asyncio.to_thread(folder.exists):
            return
        await asyncio.sleep(1)
