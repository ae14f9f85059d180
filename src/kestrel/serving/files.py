"""Reads a snapshot's files in a worker, and starts over if compaction takes one away in the meantime."""

from __future__ import annotations

import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import TYPE_CHECKING, Any, TypeVar

from kestrel.errors import JobKilled, KestrelError, Unavailable
from kestrel.serving.host import Host
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    from kestrel.partition.home import Home
    from kestrel.workers.pool import Lane

logger = logging.getLogger(__name__)

T = TypeVar("T")

_SNAPSHOTS = 3


class Superseded(Unavailable):
    """A read failed on files that the timeline no longer holds."""


async def read_files(
    node: Host, partition: Home, lane: Lane, files: Iterable[FileRef], job: Callable[..., T], *arguments: Any
) -> T:
    """Jobs in the `compact` lane write, and so run to their end."""
    try:
        return await (node.workers.run if lane == "compact" else node.workers.read)(lane, job, *arguments)
    except JobKilled:  # The caller may try a smaller job. A new snapshot would only repeat this one.
        raise
    except Exception as error:
        if any(file.name not in partition.timeline.files for file in files):
            raise Superseded("the files were replaced while they were being read; try again") from error
        if isinstance(error, KestrelError):
            raise
        # Left as it is, the caller would take this for a lost reply, and ask again and again.
        logger.exception("reading the files of partition %d failed", partition.number)
        raise KestrelError(
            f"node {node.name} failed to read its files ({type(error).__name__}); see its log"
        ) from error


async def with_new_snapshots(attempt: Callable[[], Awaitable[T]]) -> T:
    """Repeats `attempt`, which takes its own snapshot, while its files are replaced under it."""
    for _ in range(_SNAPSHOTS - 1):
        try:
            return await attempt()
        except Superseded:
            continue
    return await attempt()
