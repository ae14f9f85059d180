import numpy as np
import pytest
from msgspec.structs import replace

from kestrel.bench.events import Shape
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access, Lane, Load, Plan
from kestrel.bench.probes import ProbeBoard
from kestrel.bench.report import figures_of
from kestrel.bench.traffic import StepPost, Traffic

START = 1_767_225_600
LOAD = Load(Shape(100, 1000), 2000, 100, 10, streams=4, queries=0, warm_up=1, duration=40, step=6000, step_at=5)
PLAN = Plan(LOAD, seed=1, start=START, partitions=6)


def test_a_step_adds_its_rate_to_one_campaign_and_leaves_the_others_theirs():
    plan, measures = replace(PLAN, load=replace(LOAD, duration=10)), Measures()
    traffic = Traffic(plan, Lane(0, 1), Access((), ""), [ProbeBoard(plan, 0, measures)], None, measures)
    posts = [post for block in traffic._blocks() for post in block]

    def rates(begin: int, end: int) -> tuple[float, float]:
        due = [post for post in posts if begin <= post.due - START < end]
        campaigns = np.concatenate([post.events.campaign[post.rows] for post in due])
        return len(campaigns) / (end - begin), np.count_nonzero(campaigns) / (end - begin)

    assert all(not post.events.campaign[post.rows[1:]].any() for post in posts if isinstance(post, StepPost))
    (before, others_before), (after, others_after) = rates(0, 4), rates(6, 10)
    assert (before, after, others_after) == pytest.approx((2000, 8000, others_before), rel=0.05)


def figures(largest_stale_until: int) -> dict:
    measures = Measures()
    neighbour, other = (
        next(each for each in range(100) if PLAN.group_of(each) == group)
        for group in ("neighbours", "other_partitions")
    )
    for second in range(40):
        delays = {0: 9.0 if 5 <= second < largest_stale_until else 0.2, neighbour: 2.0, other: 0.3}
        for advertiser, delay in delays.items():
            board = ProbeBoard(PLAN, advertiser, measures)
            probe = board.launch(START + second)
            probe.is_pooled = advertiser != 0
            board._record(probe, probe.due + delay)
    return figures_of(PLAN, measures, [])


def test_the_largest_advertiser_is_reported_apart_and_its_further_probes_are_not_pooled():
    found = figures(largest_stale_until=17)
    worst = [found[name]["freshness_p99_ms"] for name in ("worst_10s_largest", "worst_10s_others", "worst_10s")]
    assert worst == [9000, 2000, 2000]
    assert found["step"] == {"second": 5, "fresh_after_s": 12, "other_partitions_worst_10s_p99_ms": 300}


def test_an_advertiser_that_is_stale_in_the_last_ten_seconds_has_not_become_fresh():
    assert figures(largest_stale_until=31)["step"]["fresh_after_s"] is None
