"""A long series goes to the `series` worker if it has few counts, and its answer is the `scan` worker's."""

import json
from pathlib import Path

import pytest

from kestrel.serving import direct
from kestrel.settings import MINUTE_MS
from tests.serving.site import clicks, request, running_site
from tests.serving.world import START


@pytest.mark.parametrize("more", [{}, {"top": 2}])
async def test_each_range_takes_the_cheapest_worker_that_can_answer(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, more: dict[str, int]
) -> None:
    with running_site(tmp_path) as site:
        site.send("many", campaigns=500)
        site.world.settle()
        assert site.timeline.exact_until > START
        read, lanes = site.read, []
        site.read = lambda lane, *job: lanes.append(lane) or read(lane, *job)

        async def ask(minutes: int) -> tuple[list[str], list[object]]:
            lanes.clear()
            query = request(advertiser="a1", from_=START * MINUTE_MS, to=(START + minutes) * MINUTE_MS, **more)
            answer = json.loads((await site.reads.counts(query)).body)
            assert clicks(answer) > 0
            return [*lanes], answer["windows"][:1440]

        with monkeypatch.context() as tight:
            tight.setattr(direct, "SMALL_ROWS", 500)
            used, windows = await ask(1440)
        assert used == ["series", "scan"]
        assert await ask(1440) == (["series"], windows) and await ask(1600) == (["scan"], windows)
