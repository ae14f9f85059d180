"""The order in which new requests are parsed or refused, on a virtual clock."""

from functools import partial

import pytest

from kestrel.http.arrivals import Arrivals, client_of
from kestrel.http.gate import Gate
from kestrel.load.overload import REFUSE_AFTER_S, TARGET_S
from tests.gateway.harness import request

SERVING_S, REFUSING_S = 0.001, 0.0001


class Loop:
    def __init__(self):
        self.now, self.ready, self.served, self.refused = 0.0, [], [], {}
        self.arrivals = Arrivals(lambda: self.now, lambda _, serve: self.ready.append(serve))

    def add(self, name, is_read=False, waited_s=0.0, client=None):
        self.arrivals.add(partial(self._take, name), is_read, waited_s, client)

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


@pytest.mark.parametrize("is_read", [False, True])
def test_a_light_client_passes_the_newer_crowd_of_a_heavy_one(loop, is_read):
    loop.add("light", is_read, waited_s=0.4, client="light")
    for number in range(3000):
        loop.add(number, is_read, client="heavy")
    loop.run()
    assert loop.served[0] == "light"


def test_clients_differ_by_token_and_not_by_body():
    one, same, other = (
        request("POST", "/v1/events", body, 40 * name) for body, name in zip((b"1", b"2", b"1"), "aab", strict=True)
    )
    assert client_of(one) == client_of(same) != client_of(other)


def test_senders_that_retry_at_once_are_all_served(loop):
    for number in range(600):
        loop.add(number, client="heavy")
    while loop.ready and loop.now < 5:
        loop.ready.pop()()
        loop.now += 0.05
        while loop.refused:
            loop.add(loop.refused.popitem()[0], client="heavy")
    assert sorted(loop.served) == list(range(600))


def test_refusals_keep_their_deadline_in_a_busy_loop(loop):
    for number in range(2000):
        loop.add(number)
    loop.run(other_work_s=0.05)
    assert len(loop.refused) > 1500 and max(loop.refused.values()) < 1


def test_a_slow_loop_refuses_earlier_so_that_a_further_stall_makes_none_late(loop):
    for number in range(300):
        loop.add(number, waited_s=0.14)
    loop.run(other_work_s=0.3)
    assert loop.refused and max(loop.refused.values()) + 0.14 < 0.6


def review(gate, start, seconds, unaccepted, accepted):
    for step in range(int(10 * seconds)):
        gate.review(unaccepted, accepted, start + step / 10)
    return gate.is_narrow


def test_the_gate_narrows_only_while_accepting_stays_behind_a_large_crowd():
    gate = Gate()
    assert not review(gate, 0, 30, 0, 9000) and not review(gate, 30, 30, 3000, 1000)
    assert not review(gate, 60, 1, 3000, 2000)
    assert review(gate, 61, 2, 3000, 2000)
    assert review(gate, 63, 10, 200, 64)
    assert not review(gate, 73, 2, 0, 10)


def test_a_pause_does_not_narrow_the_gate():
    gate = Gate()
    assert not review(gate, 0, 1, 0, 0) and not review(gate, 100, 0.4, 4000, 1000)


def test_a_narrow_gate_tries_refusing_again():
    gate = Gate()
    assert review(gate, 0, 2, 4000, 1000) and not review(gate, 2, 30, 200, 64)


def test_a_starved_node_lets_a_crowd_of_readers_in_slowly_and_a_light_one_at_once():
    seconds = []
    for is_starved in False, True:
        loop = Loop()
        loop.arrivals.is_starved = lambda is_starved=is_starved: is_starved
        loop.add("light", is_read=True, client="light")
        for number in range(3000):
            loop.add(number, is_read=True, client="crowd")
        loop.run(other_work_s=0.02)
        assert loop.served[0] == "light" and len(loop.served) == 3001
        seconds.append(loop.now)
    assert seconds[1] > 2 * seconds[0]
