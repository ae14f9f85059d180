"""The change feed, the caches, polls and streams under the usual faults, and bugs that these checks must catch."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.fastpath.feed import ChangeFeed
from kestrel.serving import publish, riding
from kestrel.serving.cache import Cache
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate
from tests.simulator.serving import Poller
from tests.simulator.test_named_failures import Scene


def a_missed_change():
    stamp_at = ChangeFeed._stamp_at

    def without_the_oldest_changes(self, position):
        newer = [stamp for stamp in self._stamps if stamp > position]
        return stamp_at(self, newer[0] if len(newer) > 1 else position)

    return patch.object(ChangeFeed, "_stamp_at", without_the_oldest_changes)


def a_cached_window_that_outlives_an_amendment():
    return patch.object(Cache, "_amend", lambda *_: None)


def a_cached_window_that_outlives_an_epoch():
    relabel = Cache._relabel

    def keeping_counts(self, before, since, effects):
        relabel(self, replace(before, switched=self.outline.switched, schedule=self.outline.schedule), since, effects)

    return patch.object(Cache, "_relabel", keeping_counts)


def an_answer_from_a_deposed_leaders_feed():
    async def unchecked(*_):
        return True

    return patch.object(publish, "_still_leads", unchecked)


BUGS = [
    a_missed_change,
    a_cached_window_that_outlives_an_amendment,
    a_cached_window_that_outlives_an_epoch,
]


@pytest.mark.parametrize("seed", range(4))
def test_polls_and_streams_keep_the_promises(seed):
    seen = simulate(seed, serving=True).oracle.seen
    assert seen["polls"] > 20
    assert seen["stream messages"] > 100


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.__name__)
def test_a_planted_bug_breaks_a_promise(bug):
    with bug(), pytest.raises(Broken, match=r"P\d"):
        for seed in range(200):
            simulate(seed, serving=True)


async def deposing(world):
    """Leaders are cut off in turn, and polled while their successors save events."""
    scene, poller = Scene(world), Poller(world)
    for turn in range(4):
        await scene.send(f"before {turn}")
        await asyncio.sleep(10)
        old = scene.leader.name
        assert await poller.poll("acme", old, False)
        world.cuts |= {link for other in world.names for link in ((old, other), (other, old))}
        while world.routes[scene.number].leader in (old, ""):
            await asyncio.sleep(0.005)
        while not await scene.reader.read("acme", True, world.routes[scene.number].leader):
            await asyncio.sleep(0.005)
        assert not await poller.poll("acme", old, False)
        world.cuts.clear()


def test_a_deposed_leaders_feed_gives_no_answer_and_one_that_did_would_be_caught():
    with an_answer_from_a_deposed_leaders_feed(), pytest.raises(Broken, match=r"P\d"):
        for seed in range(40):
            simulate(seed, deposing, serving=True)
    for each in range(seed + 1):  # Only the last is known to reach the case.
        simulate(each, deposing, serving=True)


@pytest.fixture
def ridden(monkeypatch):
    """Every read waits for the next entry, as on a busy node. Counts how those waits end."""

    async def counted(partition, real=riding.is_confirmed_by_next_entry):
        outcomes[outcome := await real(partition)] += 1
        return outcome

    outcomes = Counter()
    monkeypatch.setattr(riding, "is_worth_waiting", lambda _: True)
    monkeypatch.setattr(riding, "is_confirmed_by_next_entry", counted)
    return outcomes


def test_reads_that_the_next_entry_confirms_keep_the_promises(ridden):
    simulate(1, serving=True)
    simulate(0, deposing, serving=True)
    assert ridden[True] > 10 and ridden[False] > 10


def test_an_entry_from_before_a_read_would_not_confirm_it(monkeypatch):
    async def by_last_entry(partition):
        await partition.apply_written()
        return True

    monkeypatch.setattr(riding, "is_confirmed_by_next_entry", by_last_entry)
    with pytest.raises(Broken, match=r"P\d"):
        for seed in range(40):
            simulate(seed, deposing, serving=True)
