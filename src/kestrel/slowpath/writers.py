"""A busy stripe's archiving stays with its *writer*, the node that has its slow path's fold, when the lead moves on.

A new fold takes seconds, in which no step of the partition ends. So the leader takes over only from a writer
that fails or is too slow. See `journal/steps-that-stay.md`.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster.leaders import DOUBT_AFTER_S, AskRoute, KnownRoute
from kestrel.errors import KestrelError
from kestrel.slowpath.host import Host
from kestrel.slowpath.step import Step
from kestrel.timeline.files import FileRef

T = TypeVar("T")

LEAST_ROWS = 2_000_000
"""With fewer records within the dedup window, a new fold is quick."""
BEHIND_S = 10.0
"""A former leader is left once it has set archiving back by this much, or when one job takes this long."""
SILENT_S = 2.0


def writer_of(step: Step) -> str:
    """The node that wrote the share's latest archive, or "" if the leader may as well begin a new fold.

    It is only a hint: files name it as their first holder, until they are moved.
    """
    since = step.settings.dedup_start(step.closed_until)
    recent = [file for file in step.files if file.kind == "archive" and file.end > since]
    own = [file for file in recent if file.last > step.lineage.opened and file.holders]
    is_busy = sum(file.rows for file in recent) >= LEAST_ROWS
    return max(own, key=lambda file: file.last).holders[0] if own and is_busy else ""


def naming_writer(merged: Iterable[FileRef], inputs: Iterable[FileRef]) -> tuple[FileRef, ...]:
    """Merged files take the hint over from the latest of their inputs."""
    writer = max(inputs, key=lambda file: file.last).holders[:1]
    return tuple(
        replace(file, holders=tuple(sorted(file.holders, key=lambda name: name not in writer))) for file in merged
    )


async def ask_writer(
    node: Host, writer: str, log: int, request: Struct, reply_type: type[T], timeout_s: float
) -> T | None:
    """None if the leader must be asked instead."""
    call = asyncio.ensure_future(node.network.call(writer, request, reply_type, timeout_s, bulk=True))
    led_at = node.now().monotonic
    try:
        with suppress(KestrelError):
            while not (await asyncio.wait([call], timeout=DOUBT_AFTER_S))[0]:
                if node.leaders.leader_of(log) == writer:
                    led_at = node.now().monotonic
                    node.leaders.doubt(log)
                elif node.now().monotonic > led_at + BEHIND_S:
                    return None
                else:
                    await node.network.call(writer, AskRoute(log), KnownRoute, SILENT_S)
            return call.result()
        return None
    finally:
        call.cancel()
        call.add_done_callback(lambda task: task.cancelled() or task.exception())
