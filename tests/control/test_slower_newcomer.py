"""A new machine gets work, also if it measures slower than the others."""

import pytest

from kestrel.control.placement import Host, Standing, first_plans, next_plans
from kestrel.log.route import Route, Voter


@pytest.mark.parametrize("handicap", [1.0, 1.01, 3.0])
def test_an_empty_machine_gets_a_replica(handicap):
    old = [Host(name, name) for name in ("n0", "n1", "n2")]
    plans = {plan.partition: plan for plan in first_plans(old, [], range(6))}
    for _ in range(20):
        standings = [
            Standing(plan, Route(number, tuple(map(Voter, plan.nodes)), leader=plan.nodes[0]))
            for number, plan in plans.items()
        ]
        plans |= {plan.partition: plan for plan in next_plans([*old, Host("n3", "n3", handicap=handicap)], standings)}
    assert any("n3" in plan.nodes for plan in plans.values())
