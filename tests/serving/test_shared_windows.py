"""Many gateways that follow one advertiser cost its leader one rendering."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from kestrel.serving import publish, top
from kestrel.serving.messages import Fetch, Fetches, Interest, Selection
from kestrel.serving.rounds import until_update
from kestrel.settings import END_OF_TIME
from kestrel.times import AFTER_TURN_S
from tests.serving.site import running_site

TOP = Selection("a1", None, ("c1",))


async def test_fetches_that_come_together_share_their_windows_and_later_ones_do_not(tmp_path: Path) -> None:
    with running_site(tmp_path) as site, patch.object(publish, "_SLICE_S", 100):
        publisher, replies = publish._Publisher(site), []

        async def fetch(gateways: int) -> list[list[bytes]]:
            since, session = site.timeline.position, SimpleNamespace(send=replies.append)
            site.state.feed.folded(since, site.timeline, site.fold, 0, [])
            site.send(f"after {since}")
            asked = Fetch(since, 0, False, interests=[Interest(0, END_OF_TIME, ["a1", TOP])], partition=0)
            replies.clear()
            for _ in range(gateways):
                publisher.take(session, Fetches({0: asked}))
            await site.until(lambda: len(replies) == gateways)
            return [each.outcome.windows[0][2] for each in replies]

        with patch.object(top, "live", wraps=top.live) as rendering:
            first, *others = await fetch(20)
        assert rendering.call_count == 1 and len(first) == 2 and b'"clicks":2' in first[0]
        assert all(text is same for each in others for text, same in zip(each, first, strict=True))
        assert all(b'"clicks":3' in text for text in (await fetch(1))[0])


@pytest.mark.parametrize("late_s", [0, 0.02, 0.05, 0.07])
def test_the_quickest_updates_fall_on_the_rounds_of_a_spread_partition(late_s: float) -> None:
    with patch("time.time", return_value=(now := 1000 + AFTER_TURN_S + late_s)):
        wait_s = until_update(0.1)
    assert 0.04 < wait_s < 0.15 and round(1000 * (now + wait_s - AFTER_TURN_S)) % 100 == 0


async def test_an_update_waits_for_a_round_that_is_due(tmp_path: Path) -> None:
    with running_site(tmp_path) as site, patch("kestrel.partition.rounds.RUNNING_S", 100):
        site.rounds.expect(60)
        await site.rounds.await_running()
        site.rounds.expect(0.01)
        waiting = asyncio.create_task(site.rounds.await_running())
        await asyncio.sleep(0.05)
        assert not waiting.done()
        site.rounds.begin()
        site.rounds.complete()
        await waiting
