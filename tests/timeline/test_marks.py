"""What a partition makes of a sender's claim. The state after a loss may equal that after a harmless fault."""

import random

import pytest

from kestrel import marks
from kestrel.errors import Invalid
from kestrel.log.entry import Entry, Progress
from kestrel.partition.claims import Claim, Loss, is_ordered, losses
from kestrel.settings import Settings
from kestrel.timeline import pauses
from kestrel.timeline.pauses import Pause
from kestrel.timeline.stripes import Stripe
from kestrel.timeline.timeline import Timeline
from tests.log.test_mending import ENTRIES, ROUTE, Log, replica, talk

T = 1_799_064_000_000
STRIPE = 1024


def grown(*steps, level=7):
    """Each step is a log time after T, and a number of positions: events, or a skip if it is negative."""
    timeline = Timeline(Settings(), level)
    for time, count in steps:
        timeline.apply(Entry(timeline.position + 1, abs(count), T + time, count > 0, b""))
    return timeline


def after_takeover(replicas):
    """The log of three entries goes on 5 s later, as the real takeover decides."""
    route = talk(replicas, 5)[0]
    assert route.start == len(ENTRIES) + 1
    skip = [(5000, len(ENTRIES) - route.loss.resume - 1)] if route.loss else []
    return grown((0, 1), (100, 1), (200, 1), *skip, (5000, 1000))


def test_disks_that_all_go_back_are_noticed_after_a_reboot():
    """Bug 12. Without the fourth record's mark, this is a power cut."""
    timeline = after_takeover({name: replica(name, f"{name}2", Log(ENTRIES)) for name in "abc"})
    assert losses(timeline, [Claim(0, 3, T + 200), Claim(0, 4, T + 300)]) == [None, Loss(3)]


@pytest.mark.parametrize(("run", "next_position"), [("b2", 2**32 + 5), ("b1", 4)], ids=["restarted", "running on"])
def test_a_machine_that_went_back_with_its_memory_is_noticed(run, next_position):
    """Bug 566. Without the fourth record's mark, this is a takeover from a dead leader."""
    log = Log(ENTRIES)
    log.remembered = lambda: (Progress("b1", ROUTE.term, len(ENTRIES)),)
    timeline = after_takeover({"b": replica("b", run, log), "c": replica("c", "c1", Log(ENTRIES))})
    claims = [Claim(0, 3, T + 200), Claim(0, 4, T + 300), Claim(0, next_position, T + 5000)]
    assert losses(timeline, claims) == [None, Loss(3), None]
    assert pauses.run_of(timeline.pauses) != pauses.run_of(grown((0, 1), (300, 3)).pauses)


@pytest.mark.parametrize("seed", range(50))
def test_exactly_the_claims_of_a_discarded_history_are_lost(seed):
    dice, steps, claims, now = random.Random(seed), [], {}, 0
    for _ in range(8):
        for _ in range(dice.randint(1, 6)):
            steps.append((now := now + dice.choice([0, 50, 600, 600, 600, 2000]), dice.randint(1, 30)))
            then = grown(*steps)
            claims[Claim(0, then.position, T + now + dice.randint(0, 400), pauses.run_of(then.pauses))] = steps[:]
        steps, now = steps[: dice.choice([len(steps), dice.randint(1, len(steps))])], now + dice.randint(3000, 9000)
        steps += [(now, -(2**32))] if dice.random() < 0.5 else []
        steps.append((now, dice.randint(1, 100)))
    timeline = Timeline.restore(grown(*steps).snapshot())
    assert [loss is None for loss in losses(timeline, claims)] == [own == steps[: len(own)] for own in claims.values()]


def test_a_range_of_lost_cursors_proves_no_loss_of_the_homes_own_events():
    timeline = grown((0, 50), (5000, -(2**32)), (5000, 50))
    timeline.lost.append((40, 2**32 + 90))
    claims = [Claim(0, 45, T), Claim(0, 51, T), Claim(0, 2**32 + 60, T + 5000)]
    assert [loss.is_certain for loss in losses(timeline, claims)] == [False, True, False]


def test_a_loss_is_noticed_while_log_time_is_held_back_after_a_long_stop():
    kept, lost = (grown(*steps) for steps in ([(0, 50)], [(0, 50), (5000, 10)]))
    claims = [Claim(0, each.position, each.time, pauses.run_of(each.pauses)) for each in (kept, lost)]
    for later in [(0, 100)], [(0, 100), (86_400_000, 1)]:
        assert [loss is None for loss in losses(grown((0, 50), *later), claims)] == [True, False]


def test_level_6_records_no_pause():
    assert not grown((0, 1), (9000, 1), level=6).pauses


def test_a_long_pause_outlasts_many_short_ones_for_a_week():
    found = (long := Pause(1, T, 60_000),)
    for hour in range(1, 7 * 24 + 2):
        assert long in found and len(found) <= pauses.MOST
        found = pauses.with_pause(found, hour, T + hour * 3_600_000 - 1, 1500)
    assert long not in found


@pytest.mark.parametrize(
    ("stripe", "has_ended", "position", "loss"),
    [
        (Stripe(STRIPE, 10, 100, 50), False, 100, None),
        (Stripe(STRIPE, 10, 100, 50), False, 101, (0, True)),
        (Stripe(STRIPE, 10, 100, 50), True, 50, None),
        (Stripe(STRIPE, 10, 100, 50), True, 51, (0, True)),
        (Stripe(STRIPE, 60, 100, 100), False, 51, (0, True)),
        (Stripe(2 * STRIPE, 10, 100, 100), False, 51, (0, True)),
        (Stripe(STRIPE, 10, 100, 50, lost=((60, 90),)), False, 61, (60, True)),
        (Stripe(STRIPE, 10, 100, 50, lost=((60, 90),)), False, 95, None),
        (Stripe(STRIPE, 10, 100, 50, lost=((60, 90),), broken=True), False, 95, (60, False)),
        (Stripe(STRIPE, 10, 100, 50, pauses=(Pause(70, T + 1, 2000),)), False, 70, (69, True)),
        (Stripe(STRIPE, 10, 100, 50, pauses=(Pause(70, T, 2000),)), False, 70, None),
    ],
)
def test_a_home_answers_for_its_stripes(stripe, has_ended, position, loss):
    timeline = grown((0, 1))
    (timeline.spread.ended if has_ended else timeline.spread.stripes).append(stripe)
    (found,) = losses(timeline, [Claim(STRIPE, position, T)])
    assert (found and (found.after, found.is_certain)) == loss


@pytest.mark.parametrize(
    ("log", "stripe", "orders", "expected"),
    [
        (0, None, {}, False),
        (0, None, {0: 500}, True),
        (0, None, {0: 99}, False),
        (STRIPE, Stripe(STRIPE, 10), {}, False),
        (STRIPE, Stripe(STRIPE, 10), {STRIPE: 500}, True),
        (STRIPE, Stripe(STRIPE, 10, is_trusted=True), {}, True),
        (STRIPE, Stripe(STRIPE, 10), {0: 50}, True),
        (STRIPE, Stripe(STRIPE, 60), {0: 50}, False),
        (STRIPE, None, {0: 50}, True),
        (STRIPE, None, {}, False),
    ],
)
def test_an_order_explains_only_the_losses_before_it(log, stripe, orders, expected):
    assert is_ordered(Claim(log, 100, T), Loss(90, stripe), lambda number: orders.get(number, 0)) == expected


def test_a_mark_is_read_as_it_was_written_and_anything_else_is_invalid():
    positions = {(0, 7): 2**52, (3, 0): 1, (1027, 65535): 2**33, (1027, 2): 5}
    text = marks.write("0123456789abcdef", T, positions)
    cluster, time, places = marks.read(f"{text}.signature")
    assert (cluster, time, {place[:2]: place.position for place in places}) == ("0123456789ab", T, positions)
    dice = random.Random(1)
    for _ in range(2000):
        at = dice.randrange(len(text))
        try:
            marks.read(text[:at] + dice.choice(["", "A", "_", ".", "é", "\0"]) + text[at + dice.randint(0, 9) :])
        except Invalid as error:
            assert "is not a mark" in str(error)
