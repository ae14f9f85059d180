"""More reads than a process can answer, on a clock that the test moves."""

from collections import Counter
from dataclasses import dataclass

import pytest

from kestrel.errors import Overloaded
from kestrel.load.overload import REFUSE_AFTER_S
from kestrel.serving.admission import FAIR_SHARE, QUANTUM, SHEDDING_PER_S, Admission
from kestrel.times import TICK_S


@dataclass
class Read:
    advertiser: str
    outcomes: list
    arrived: float
    cost: int = 1

    def begin(self):
        self.outcomes.append((self, "begun"))

    def fail(self, error):
        assert isinstance(error, Overloaded)
        self.outcomes.append((self, "refused"))


@pytest.mark.parametrize(("shedding", "quantum"), [(False, QUANTUM), (True, int(SHEDDING_PER_S * TICK_S))])
def test_a_flood_delays_only_itself_and_is_refused_in_time_and_the_overload_ends(shedding, quantum):
    admission, outcomes, totals, slowest = Admission(), [], Counter(), Counter()
    admission.round(shedding, 0, 0)
    for tick in range(120):
        now = tick * TICK_S
        for advertiser in ["flood"] * 3 * quantum + [f"light{tick % 20}"] if tick < 100 else ():
            admission.offer(Read(advertiser, outcomes, now), now)
        waits = admission.round(shedding, 0, now)
        for read, outcome in outcomes:
            totals[key := (read.advertiser[:5], outcome)] += 1
            slowest[key] = max(slowest[key], now - read.arrived)
        outcomes.clear()
    assert (totals["light", "begun"], waits) == (100, False)
    assert slowest["light", "begun"] < 1.5 * TICK_S
    assert totals["flood", "begun"] + totals["flood", "refused"] == 300 * quantum
    assert 99 * quantum < totals["flood", "begun"] < 130 * quantum
    assert slowest["flood", "refused"] < REFUSE_AFTER_S + 2 * TICK_S


def test_a_crowd_of_light_readers_waits_its_turn_and_so_does_a_read_that_it_is_too_late_to_refuse():
    admission, outcomes = Admission(shedding_per_s=1000), []
    reads = [Read(f"light{number}", outcomes, 0) for number in range(3 * QUANTUM)]
    reads += [Read("heavy", outcomes, arrived, FAIR_SHARE) for arrived in (0, -1)]
    admission.round(False, 0, 0)
    for read in reads:
        admission.offer(read, 0)
    tick = 0
    while admission.round(True, 0, tick * TICK_S):
        tick += 1
    assert tick * TICK_S > 4
    assert [read for read, outcome in outcomes if outcome == "refused"] == [reads[-2]]
    assert len(outcomes) == len(reads)
