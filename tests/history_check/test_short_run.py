"""The history check on a real cluster, through a few seeded faults."""

from tests.history_check.running import passing_check


def test_every_promise_holds_through_faults() -> None:
    load = "--seed", "1", "--duration", "90", "--rate", "1000", "--readers", "3"
    output = passing_check(*load, "--faults", "kill,power-cut,pause-two,empty,roll-back,flip-bits")
    assert output.count("; recovered ") >= 2
