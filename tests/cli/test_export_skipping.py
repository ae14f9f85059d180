"""`export --all --skip-empty` asks only for the advertisers that may have events."""

from types import SimpleNamespace

import pytest

from kestrel.cli.export import _with_events
from kestrel.errors import Conflict

NOTHING = {"impressions": 0, "clicks": 0, "invalid_impressions": 0, "invalid_clicks": 0}


def answering(stale=False, **window):
    async def network_counts(*_, **__):
        return {"stale": stale, "windows": [{"advertisers": {"b": NOTHING | {"clicks": 1}}, "other": NOTHING} | window]}

    return SimpleNamespace(network_counts=network_counts)


async def test_those_without_events_are_left_out():
    assert await _with_events(answering(), ["a", "b"], 0, 1) == ["b"]


@pytest.mark.parametrize("doubt", [{"stale": True}, {"incomplete": True}, {"other": NOTHING | {"invalid_clicks": 1}}])
async def test_all_are_asked_if_the_answer_may_miss_one(doubt):
    assert await _with_events(answering(**doubt), ["a", "b"], 0, 1) == ["a", "b"]


async def test_all_are_asked_during_an_upgrade():
    async def refuse(*_, **__):
        raise Conflict("all=true needs level 7")

    assert await _with_events(SimpleNamespace(network_counts=refuse), ["a", "b"], 0, 1) == ["a", "b"]
