"""Steps keep the click caps of closed minutes that get many late clicks, and count what a recount does."""

from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest

from kestrel.counting.epoch import Rules
from kestrel.slowpath import caps, late, step
from kestrel.slowpath.step import forget_partition, run_step
from tests.slowpath.full_search import beside_full_search
from tests.slowpath.world import MIDNIGHT, World, event

MINUTE = MIDNIGHT - 4


def send_clicks(world: World, random: Random, minutes: list[int], count: int = caps.LEAST_CLICKS) -> None:
    def click(number: int):
        user, advertiser = f"u{random.randrange(25)}", random.choice("ab")
        return event(f"{len(world.log)}-{number}", random.choice(minutes), "click", advertiser, user=user)

    world.send(*map(click, range(count)))


def test_a_minutes_clicks_are_read_once_for_all_its_late_ones(tmp_path: Path) -> None:
    world, random = World(tmp_path, rules=Rules(max_clicks_per_user=2)), Random(1)
    with patch.object(late, "prime_parts", wraps=late.prime_parts) as priming:
        for _ in range(6):
            send_clicks(world, random, [MINUTE])
            world.settle()
    world.check()
    assert priming.call_count == 1


def test_caps_that_nothing_needs_are_dropped(tmp_path: Path) -> None:
    world = World(tmp_path, rules=Rules(max_clicks_per_user=2))
    send_clicks(world, Random(1), [MINUTE])
    for _ in range(caps.IDLE_MINUTES + 1):
        world.settle()
        assert step._rolling[world.store.root, 0].caps._kept
        world.wait(1)
    world.settle()
    assert not step._rolling[world.store.root, 0].caps._kept


@pytest.mark.parametrize("seed", range(12))
def test_kept_caps_give_the_counts_of_a_recount(tmp_path: Path, tiny_sizes, seed: int) -> None:
    """Through steps that are repeated or defer, a new worker, compaction, and replays that change the rules."""
    world, random = World(tmp_path, rules=Rules(max_clicks_per_user=2)), Random(seed)
    with beside_full_search():
        for _ in range(30):
            minutes = random.sample(range(MINUTE - 4, MINUTE + 2), random.choice([1, 1, 2, 6]))
            send_clicks(world, random, minutes, random.choice([3, 20]))
            world.wait(random.choice([0, 0, 0.1, 0.5]))
            upset = random.randrange(15)
            if upset == 0:
                forget_partition(world.store, 0)
            elif upset == 1:
                run_step(world.store, world.next_step())  # It is never published.
            elif upset == 2:
                world.compact()
            elif upset == 3:
                world.step(defers=True)
            elif upset == 4:
                world.replay(Rules(max_clicks_per_user=random.choice([None, 1, 3])), MINUTE - random.randrange(5))
            world.settle()
            world.check()


def test_caps_are_read_again_once_a_replay_has_changed_their_minutes_rules(tmp_path: Path) -> None:
    """The new rules block the first clicks, which therefore use up no cap."""
    world = World(tmp_path, rules=Rules(max_clicks_per_user=1))
    world.begin(Rules(max_clicks_per_user=1, block_publishers=("bad",)), MINUTE)
    world.activate()
    world.wait(5)
    world.settle()
    for publisher in "bad", "good":
        users = (f"u{number}" for number in range(caps.LEAST_CLICKS))
        world.send(*(event(publisher + user, MINUTE, "click", user=user, publisher=publisher) for user in users))
        world.settle()
        if world.timeline.replay:
            world.switch()
    world.check()
