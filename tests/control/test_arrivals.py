"""A new replica is given up only if it makes no progress."""

from kestrel.control.arrivals import PATIENCE_S, SHUNNED_S, Arrivals


def test_a_newcomer_that_advances_may_take_any_time():
    arrivals = Arrivals()
    assert not any(arrivals.review({"a": now // 10}, now) for now in range(3600))


def test_each_further_newcomer_gets_longer_and_a_shunned_one_gets_another_chance():
    arrivals = Arrivals()
    assert not arrivals.review({"a": 0}, 0)
    assert arrivals.review({"a": 0}, now := PATIENCE_S + 1) == {"a"}
    assert arrivals.review({"b": 0}, now) == arrivals.review({"b": 0}, now + 2 * PATIENCE_S) == {"a"}
    assert arrivals.review({"b": 0}, now + 2 * PATIENCE_S + 1) == {"a", "b"}
    assert arrivals.review({"b": 0}, now + SHUNNED_S) == {"b"}


def test_a_replicas_failure_shortens_the_patience_again_and_pardons_nobody():
    arrivals = Arrivals()
    for now, newcomer in (0, "a"), (20, "a"), (20, "b"):
        arrivals.review({newcomer: 0}, now, {"x", "y", "z"})
    assert arrivals.review({"b": 0}, 21, {"x", "y"}) == {"a"}
    assert arrivals.review({"b": 0}, 22 + PATIENCE_S, {"x", "y"}) == {"a", "b"}
