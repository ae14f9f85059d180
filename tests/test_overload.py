"""The signal of overload, and the queue that decides who bears it."""

import random

from kestrel.load.fair import FairQueue
from kestrel.load.overload import Level, Overload, patience_s


def levels(overload, waits_s, start=0.0):
    """One sample in each tenth of a second."""
    return [overload.observe(wait_s, start + number / 10) or overload.level for number, wait_s in enumerate(waits_s)]


def test_bursts_shed_nothing_however_long_their_waits():
    assert set(levels(Overload(), [2.0, 0.001] * 50)) == {Level.NONE}


def test_a_standing_queue_sheds_in_order_and_ends_in_the_reverse_one():
    overload, changes = Overload(), []
    overload.on_change(lambda: changes.append(overload.level))
    assert levels(overload, [0.05] * 7)[-1] is Level.EVENTS
    assert levels(overload, [0.0] * 32, start=0.7)[-1] is Level.NONE
    assert changes == [1, 2, 3, 2, 1, 0]


def test_a_watched_queue_counts_although_timers_are_punctual():
    overload = Overload()
    overload.watch(lambda now: now)
    assert levels(overload, [0.0] * 10)[-1] is Level.EVENTS


def drain(queue):
    return [queue.take() for _ in range(len(queue))]


def test_a_light_client_passes_a_heavy_one_and_a_crowd_of_one_group():
    queue = FairQueue()
    for number in range(100):
        queue.add("heavy", 10, 0.0, "one connection", "fleet")
        queue.add("crowd", 10, 0.0, number, "flood")
    for _ in range(60):
        queue.take()
    queue.add("light", 10, 0.1, "light", "elsewhere")
    assert queue.take() == "light"


def test_each_clients_items_keep_their_order_and_none_is_lost():
    rng, queue, added, left = random.Random(1), FairQueue(), [], []
    for number in range(5000):
        now, client = number / 500, rng.randrange(20)
        added.append((client, number))
        queue.add(added[-1], rng.choice([1, 50, 5000]), now, client, f"group {client % 3}")
        if rng.random() < 0.7:
            left.append(queue.take())
        left += [item for item, _ in queue.older_than(now - 1.5)]
    left += drain(queue)
    assert sorted(left, key=lambda item: item[0]) == sorted(added) and queue.oldest_arrival() == float("inf")


def test_a_client_that_was_heavy_long_ago_is_light_again():
    queue = FairQueue()
    queue.add("old flood", 1e6, 0.0, "a")
    queue.take()
    queue.add("steady", 10, 30.0, "b")
    queue.add("back", 5, 30.0, "a")
    assert drain(queue) == ["back", "steady"]


def test_only_a_crowds_refusals_wait_longer_and_not_after_a_stall():
    levels(overload := Overload(), [0.0] * 50)
    assert patience_s(0.5, 10, overload.slack_s) == 0.5 and 0.7 < patience_s(0.5, 1000, overload.slack_s) < 0.8
    levels(overload, [0.3, 0.0, 0.0], start=5)
    assert patience_s(0.5, 1000, overload.slack_s) < 0.55
