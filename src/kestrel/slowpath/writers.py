"""A busy stripe's archiving stays with its *writer*, the node that has its slow path's fold, when the lead moves on.

A new fold takes seconds, in which no step of the partition ends. After the next closing it takes little, and the
leader becomes the writer. See `journal/steps-that-stay.md`.
"""

import asyncio
from contextlib import suppress
from typing import TypeVar

from msgspec import Struct

from kestrel.cluster.leaders import DOUBT_AFTER_S, AskRoute, KnownRoute
from kestrel.errors import KestrelError
from kestrel.slowpath.host import Host
from kestrel.slowpath.step import Step

T = TypeVar("T")

LEAST_ROWS = 500_000
"""With fewer records since the last run, a new fold is quick."""
BEHIND_S = 10.0
"""A former leader gives up once archiving has fallen this much further behind, or when one job takes this long."""
SILENT_S = 2.0


def writer_of(step: Step) -> str:
    """The node that wrote the share's latest archive, or "" if the leader may as well begin a new fold.

    It is only a hint: a step's files name their writer as their first holder, until they are moved.
    """
    share, sealed = step.lineage.share, step.runs[-1].file.last if step.runs else step.lineage.opened
    own = [file for file in step.files if file.kind == "archive" and file.share == share and file.last > sealed]
    latest = max((file for file in own if file.holders and not file.level), key=lambda file: file.last, default=None)
    return latest.holders[0] if latest and sum(file.rows for file in own) >= LEAST_ROWS else ""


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
