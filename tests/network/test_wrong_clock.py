"""Bug 1742: a gateway whose clock was ahead refused streams of the network for reaching too far back."""

import asyncio
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec import msgpack

from kestrel.serving.overall import following
from kestrel.serving.overall.messages import Totals
from kestrel.serving.render import Watermark
from kestrel.settings import MINUTE_MS
from kestrel.times import uptime

PRESENT, DAY = 30_000_000, 1440


@pytest.mark.parametrize(
    ("ahead", "back", "top", "refusal"),
    [(365 * DAY, 5, 0, ""), (DAY, 5, 1000, ""), (0, 8 * DAY, 0, "at most"), (0, DAY, 1000, "ask for top=")],
)
async def test_only_log_time_makes_a_stream_reach_too_far_back(
    monkeypatch: Any, ahead: int, back: int, top: int, refusal: str
) -> None:
    async def ask(*_: object) -> tuple[Totals, float]:
        mark = Watermark(7, PRESENT * MINUTE_MS, PRESENT - back, 0, 0)
        return Totals(mark, msgpack.encode([]), PRESENT - back, PRESENT - back, 1, True, 0.0, 0.0), uptime()

    async def rank(*_: object, **__: object) -> list[tuple[str, ...]]:
        return [tuple(f"a{number}" for number in range(top))]

    monkeypatch.setattr(following, "now_ms", lambda: (PRESENT + ahead) * MINUTE_MS)
    monkeypatch.setattr(following, "rank", rank)
    monkeypatch.setattr("kestrel.serving.source.ask", ask)
    async with asyncio.TaskGroup() as tasks:
        host: Any = SimpleNamespace(
            spawn=tasks.create_task, view=SimpleNamespace(settings=SimpleNamespace(partitions=1))
        )
        following.NetworkStreams(host, lambda: 0.1).add(stream := following.NetworkStream(PRESENT - back, None), top)
        error = await stream.ready
        stream.close()
    assert refusal in str(error) if refusal else error is None
