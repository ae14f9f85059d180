"""Crowds of senders that connect anew for each request, on a virtual clock."""

from collections import deque
from functools import partial

import pytest

from kestrel.http.arrivals import Arrivals
from kestrel.load.overload import TARGET_S

ACCEPT_S, REFUSE_S, OPEN_S, ANSWER_S = 60e-6, 60e-6, 350e-6, 550e-6
"""With a third of a core."""


class Gateway:
    """Its heavy clients come straight back after a refusal."""

    def __init__(self, crowd):
        self.now, self.planned, self.opened = 0.0, [], 0
        self.arrivals = Arrivals(lambda: self.now, lambda _, serve: self.planned.append(serve))
        self.kernel = deque([(0.0, "heavy")] * crowd)
        self.served, self.refused_after_s, self.iterations_s = [], [], []

    def _take(self, sent, client, refusing):
        self.now += REFUSE_S if refusing else OPEN_S
        if refusing:
            self.refused_after_s.append(self.now - sent)
            self.kernel.append((self.now, client))
        else:
            self.opened += 1
            self.served.append(client)

    def run(self, seconds, other_work_s=0.001):
        until = self.now + seconds
        while self.now < until and (self.kernel or self.planned):
            began, answering_s, self.opened = self.now, self.opened * ANSWER_S, 0
            self.now += other_work_s + answering_s
            for _ in range(min(len(self.kernel), int(self.arrivals.accepting_s() / ACCEPT_S))):
                sent, client = self.kernel.popleft()
                self.arrivals.add_newcomer(partial(self._take, sent, client), self.now - sent, client)
                self.now += ACCEPT_S
                self.arrivals.note_accepting(ACCEPT_S)
            self.planned.pop()()
            self.iterations_s.append(self.now - began)
        return self


@pytest.mark.parametrize("other_work_s", [0.001, 0.02, 0.1])
def test_a_crowd_is_refused_within_a_second(other_work_s):
    gateway = Gateway(2700).run(3, other_work_s)
    assert 0.25 <= min(gateway.refused_after_s) <= max(gateway.refused_after_s) < 1


def test_a_crowd_that_retries_at_once_is_all_served_and_never_holds_the_loop():
    """To serve them takes 3.6 s. A larger crowd would narrow the gate."""
    gateway = Gateway(4000).run(12)
    assert len(gateway.served) == 4000 and max(gateway.iterations_s) < 6 * TARGET_S


def test_a_slow_loop_spends_little_on_a_heavy_client_and_still_serves_a_light_one():
    gateway = Gateway(1500).run(3, other_work_s=0.1)
    assert 0.02 < len(gateway.served) * (OPEN_S + ANSWER_S) / gateway.now < 0.25
    gateway.kernel.appendleft((gateway.now - 0.2, "light"))
    assert "light" in gateway.run(0.01, other_work_s=0.1).served


def test_while_saving_is_slow_only_light_clients_get_in():
    gateway = Gateway(1500)
    gateway.arrivals.saving_s = lambda: 0.5 * (gateway.now < 2)
    gateway.kernel.append((0.0, "light"))
    assert gateway.run(1.5).served == ["light"] and max(gateway.refused_after_s) < 1
    assert len(gateway.run(6).served) == 1501


class SlowlySaving(Gateway):
    def __init__(self, crowd, saving_s):
        super().__init__(crowd)
        self.waits_s, self.arrivals.saving_s = [], lambda: saving_s

    def _take(self, sent, client, refusing):
        self.waits_s += [] if refusing else [self.now - sent]
        super()._take(sent, client, refusing)


@pytest.mark.parametrize(("known_s", "saving_s"), [(0.8, 0.8), (0.4, 0.8), (0.35, 0.7)])
def test_each_request_of_a_flood_is_answered_or_refused_within_a_second(known_s, saving_s):
    """Bug 1585. The other senders' turns have taken `known_s`, and the flood's own take `saving_s`."""
    gateway = SlowlySaving(1500, known_s).run(5, other_work_s=0.1)
    assert gateway.waits_s or known_s > 0.5
    assert max(gateway.refused_after_s) < 1 and max(gateway.waits_s, default=0) + saving_s <= 1


def test_a_request_that_waited_for_a_paused_process_is_served():
    gateway = Gateway(1)
    assert gateway.run(1, other_work_s=30).served and not gateway.refused_after_s


def flooded():
    gateway = Gateway(600)
    gateway.arrivals.saving_s = lambda: 0.5
    return gateway.run(3)


def test_a_floods_refusals_have_slack_for_a_stall():
    assert max(flooded().run(0.01, other_work_s=0.65).run(1).refused_after_s) < 1


def test_accepting_gets_as_long_as_other_work_took_only_while_a_crowd_waits():
    slices_s = [gateway.run(0.5, other_work_s=0.08).arrivals.accepting_s() for gateway in (flooded(), Gateway(1))]
    assert slices_s[0] > 2 * TARGET_S and slices_s[1] <= TARGET_S / 2


def test_a_crowd_that_a_stall_has_left_overdue_in_the_kernel_is_soon_refused_in_time_again():
    """Bug 1820. Each that is accepted is refused at once, so none waits here to show that there is a crowd."""
    gateway = Gateway(2700)
    gateway.arrivals.saving_s = lambda: 0.5
    gateway.run(2, other_work_s=0.1).run(0.01, other_work_s=1).run(2, other_work_s=0.1).refused_after_s.clear()
    assert max(gateway.run(3, other_work_s=0.1).refused_after_s) < 1
