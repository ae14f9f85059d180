"""Objects that the log doesn't name, as after `trust-disks`. They may be the last trace of saved events, but they hold
users' addresses, so they stay exactly until retention passes them."""

import asyncio
import contextlib
import io
from pathlib import PurePosixPath

from kestrel.errors import Damaged, NotFound
from kestrel.files.slices import in_slices
from kestrel.limits import MIB
from kestrel.settings import MINUTE_MS
from kestrel.storage import leftovers
from kestrel.storage.bucket import Bucket, Listed
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

LIST_EVERY_MINUTES = 60
"""Of the floor's rise, so a cut of retention has them listed at once."""
_TRAILER_BYTES = 8
"""Parquet ends with its footer's length and a mark, of four bytes each."""
_LONGEST_FOOTER = 64 * MIB


def expired_until(timeline: Timeline, ordered_ms: int = 0) -> int:
    """For files that the log doesn't name. One that began again has the floor of the cluster's first retention."""
    return min(timeline.floor, (timeline.time - max(timeline.settings.retention_ms, ordered_ms)) // MINUTE_MS)


class Strays:
    """It lasts while this node leads the partition."""

    def __init__(self, bucket: Bucket, partition: int, with_dropped: bool = False) -> None:
        """`with_dropped` is for a former bucket, where nothing else deletes the objects that the log drops."""
        self._bucket, self._folder, self._with_dropped = bucket, str(partition), with_dropped
        self._ends: dict[str, int] = {}
        """By name, a minute before which all its records lie."""
        self._listed_at: int | None = None

    async def find(self, timeline: Timeline) -> None:
        floor = timeline.floor
        if self._listed_at is not None and floor < self._listed_at + LIST_EVERY_MINUTES:
            return
        listed = await self._bucket.listing(self._folder)
        unlisted = [name async for some in in_slices(list(listed)) for name in some if name not in timeline.files]
        names = set(unlisted).difference(() if self._with_dropped else timeline.unheld)
        ends = {}
        for name in names:
            if name.endswith(".parquet"):
                ends[name] = self._ends[name] = self._ends.get(name) or await self._date(name, listed[name])
        for name in names:
            if name.endswith(".index"):
                archive = str(PurePosixPath(name).with_suffix(".parquet"))
                ends[name] = ends.get(archive) or leftovers.end_by_write(listed[name].written)
        self._ends, self._listed_at = ends, floor

    def expired(self, timeline: Timeline) -> list[str]:
        passed = (name for name, end in self._ends.items() if end <= expired_until(timeline))
        return [name for name in passed if name not in timeline.files and name not in timeline.unheld]

    def forget(self, names: list[str]) -> None:
        for name in names:
            self._ends.pop(name, None)

    async def _date(self, name: str, listed: Listed) -> int:
        ref, ends = FileRef(name, "archive", listed.size, b"", 0, 0, 0), [leftovers.end_by_write(listed.written)]
        with contextlib.suppress(NotFound, Damaged):
            if ref.size > _TRAILER_BYTES:
                trailer = await self._bucket.read(ref, ref.size - _TRAILER_BYTES, _TRAILER_BYTES)
                size = int.from_bytes(trailer[:4], "little") + _TRAILER_BYTES
                if size <= min(ref.size, _LONGEST_FOOTER):
                    footer = io.BytesIO(await self._bucket.read(ref, ref.size - size, size))
                    ends += await asyncio.to_thread(leftovers.end_by_footer, footer)
        return min(ends)
