"""Every overload ends and light senders are served meanwhile. Each planted bug must break that."""

from random import Random
from unittest.mock import patch

import pytest

from kestrel import limits
from kestrel.ingest import admission, dispatch
from kestrel.ingest.admission import Admission
from kestrel.load.credits import Credits
from kestrel.load.fair import FairQueue
from kestrel.load.overload import Overload
from tests.simulator.front import TROUBLES, simulate_front
from tests.simulator.oracle import Broken


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", TROUBLES)
def test_the_promises_hold_through(kind, seed):
    assert simulate_front(seed, kind)[200]


def a_queue_in_order_of_arrival():
    add = FairQueue.add
    return patch.object(FairQueue, "add", lambda queue, item, cost, now, *_: add(queue, item, cost, now, "all"))


def a_queue_that_ranks_requests_by_chance():
    add, chance = FairQueue.add, Random(0)
    return patch.object(
        FairQueue, "add", lambda q, item, cost, now, *_: add(q, item, chance.randint(1, 997), now, chance.random())
    )


def a_queue_that_refuses_nothing():
    return patch.object(FairQueue, "older_than", lambda *_: iter(()))


def overdue_requests_that_are_forgotten():
    return patch.object(Admission, "_put_off", lambda *_: None)


def refusals_that_come_late():
    return patch.object(admission, "REFUSE_AFTER_S", 1.5)


def credit_without_limit():
    return patch.object(Credits, "of", lambda *_: limits.QUEUED_BYTES_PER_PARTITION)


def credit_that_heavy_senders_take_first():
    return patch.object(dispatch.Dispatcher, "allowances", lambda *_: {})


def credit_that_does_not_outlast_a_takeover():
    return patch.object(Credits, "of", lambda *_: 1000)


def a_level_that_never_falls():
    observe = Overload.observe
    return patch.object(Overload, "observe", lambda self, lag_s, now: observe(self, lag_s + self.level, now))


@pytest.mark.parametrize(
    ("bug", "kind"),
    [
        (a_queue_in_order_of_arrival, "flood"),
        (a_queue_that_ranks_requests_by_chance, "pipelines"),
        (a_queue_that_refuses_nothing, "time-outs"),
        (overdue_requests_that_are_forgotten, "flood"),
        (refusals_that_come_late, "time-outs"),
        (credit_without_limit, "slow leader"),
        (credit_that_heavy_senders_take_first, "slow leader"),
        (credit_that_does_not_outlast_a_takeover, "takeover"),
        (a_level_that_never_falls, "flood"),
    ],
    ids=lambda value: getattr(value, "__name__", value),
)
def test_a_planted_bug_breaks_a_promise(bug, kind):
    with bug(), pytest.raises(Broken):
        simulate_front(0, kind)
