"""A replay of a spread partition counts each share where its files lie. The oracle checks the counts."""

from unittest.mock import patch

import pytest

from kestrel.epochs import shares, staging
from kestrel.errors import Unavailable
from tests.simulator.run import simulate


@pytest.mark.parametrize("holders_fail", [False, True])
def test_holders_count_the_shares_and_a_task_does_without_those_that_fail(holders_fail):
    count_range, count_share, events, asked = staging.count_range, shares.count_share, [], []

    def noting(store, *job):
        *arguments, counted = job
        blocks, *totals = count_range(store, *job)
        assert totals == [*count_range(store, *arguments)[1:]]
        events.extend(each.events for each in counted)
        return blocks, *totals

    def counting(*job):
        asked.append(counts := count_share(*job))
        if holders_fail:
            raise Unavailable("the replay process ended")
        return counts

    with patch.object(staging, "count_range", noting), patch.object(shares, "count_share", counting):
        for seed in range(20):  # About half of the stories replay a stripe's events. Each must keep every promise.
            asked.clear(), events.clear()
            if simulate(seed, spread=True).oracle.seen["Switch"] and any(each.events for each in asked):
                break
        else:
            pytest.fail("no holder was asked to count a share")
    assert any(events) != holders_fail
