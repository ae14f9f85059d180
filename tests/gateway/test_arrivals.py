"""The order in which new requests are parsed or refused, on a virtual clock."""

from functools import partial

import pytest

from kestrel.http.arrivals import Arrivals
from kestrel.overload import REFUSE_AFTER_S, TARGET_S

SERVING_S, REFUSING_S = 0.001, 0.0001


class Loop:
    def __init__(self):
        self.now, self.ready, self.served, self.refused = 0.0, [], [], {}
        self.arrivals = Arrivals(lambda: self.now, self.ready.append)

    def add(self, name, is_read=False, waited_s=0.0):
        self.arrivals.add(partial(self._take, name), is_read, waited_s)

    def _take(self, name, refusing):
        self.now += REFUSING_S if refusing else SERVING_S
        self.refused.update({name: self.now}) if refusing else self.served.append(name)

    def run(self, other_work_s=0.0):
        """Returns how long it held each iteration."""
        held = []
        while self.ready:
            began = self.now
            self.ready.pop()()
            held.append(self.now - began)
            self.now += other_work_s
        return held


@pytest.fixture
def loop():
    return Loop()


def test_the_newest_go_first_by_when_they_reached_the_kernel(loop):
    for name, waited_s in ("b", 0.2), ("a", 0.1), ("c", 0.3):
        loop.add(name, waited_s=waited_s)
    loop.run()
    assert loop.served == ["a", "b", "c"] and not loop.refused


@pytest.mark.parametrize("crowd_reads", [False, True])
def test_the_few_of_another_kind_pass_a_newer_crowd(loop, crowd_reads):
    for number in range(400):
        loop.add(number, is_read=crowd_reads == (number >= 10), waited_s=(400 - number) / 1e6)
    loop.run()
    assert set(range(10)) <= set(loop.served[:20]) and sorted(loop.served) == list(range(400))


@pytest.mark.parametrize("other_work_s", [0.0, 0.02])
def test_a_crowd_is_served_or_refused_within_a_second_and_never_holds_the_loop(loop, other_work_s):
    for number in range(1500):
        loop.add(number)
    held = loop.run(other_work_s)
    assert sorted([*loop.served, *loop.refused]) == list(range(1500)) and len(loop.served) > 200
    assert REFUSE_AFTER_S <= min(loop.refused.values()) <= max(loop.refused.values()) < 1
    assert max(held) < 3 * TARGET_S and max(held[1:]) <= other_work_s + TARGET_S / 2


def test_a_crowd_of_readers_is_served_from_both_ends_and_never_refused(loop):
    for number in range(1500):
        loop.add(number, is_read=True, waited_s=1 - number / 1e6)
    loop.run()
    assert {0, 1499} <= set(loop.served[:200]) and len(loop.served) == 1500 and not loop.refused


def test_a_request_that_waited_for_a_paused_process_is_served(loop):
    loop.add("old", waited_s=30)
    loop.run()
    assert loop.served == ["old"]
