"""A suspend stops the monotonic clock, and counts age all the same."""

import asyncio
import time
from pathlib import Path
from typing import Any

import pytest

from tests.serving.site import running_site


def suspend(monkeypatch: pytest.MonkeyPatch) -> None:
    clock = time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda kind: clock(kind) + 10 * (kind == time.CLOCK_BOOTTIME))


async def test_a_streams_heartbeat_is_stale_after_a_suspend(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with running_site(tmp_path) as site:
        await site.open_stream()
        site.frozen, asked = {site.name}, site.fetches
        await site.until(lambda: site.fetches > asked)
        suspend(monkeypatch)
        site.received = b""
        await site.until(site.messages)
        assert (site.messages()[0]["stale"], site.messages()[0]["age_ms"] > 10_000) == (True, True)


@pytest.mark.parametrize("query", [{}, {"step": "total"}])
async def test_a_suspend_while_an_answer_is_on_its_way_makes_it_stale(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, query: dict[str, str]
) -> None:
    async def call_and_sleep(*arguments: Any, **options: Any) -> Any:
        reply = await call(*arguments, **options)
        suspend(monkeypatch)
        return reply

    with running_site(tmp_path) as site:
        call, site.call = site.call, call_and_sleep
        assert (await asyncio.wait_for(site.poll(**query), 20))["stale"]
