"""Which events are refused, and when. They reach their queue out of order, since the parser takes the newest first."""

import math
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from kestrel.ingest.admission import Admission
from kestrel.load.overload import REFUSE_AFTER_S, Level


def arrival(connection, waited_s, body, origin="address"):
    sender = type("Sender", (tuple,), {"connection": connection})((origin, connection))
    return SimpleNamespace(head=SimpleNamespace(sender=sender), turn_away=bool, waited_s=lambda: waited_s), body


def refusals(arrivals, level):
    """Each turn has room for one light request, which comes with it."""
    admission, times = Admission(lambda *_: 0), {}
    for step in range(30):
        now, light = step / 20, arrival(100 + step, 0, b"")
        _, refused = admission.turn(iter([light, *arrivals.get(step, [])]), 1, level, True, now)
        times |= {body[:1]: now for _, body in refused}
    return times


@pytest.mark.parametrize("level", [Level.NONE, Level.EVENTS])
@pytest.mark.parametrize("step", [0, 3])
def test_an_old_requests_refusal_does_not_wait_for_a_newer_ones(level, step):
    arrivals = {0: [arrival(1, 0, b"n" * 9000)]}
    arrivals.setdefault(step, []).append(arrival(2, 0.45 + step / 20, b"o" * 9000))
    times = refusals(arrivals, level)
    assert times[b"o"] <= step / 20 + 0.1 and times[b"n"] >= REFUSE_AFTER_S


def test_a_connections_requests_keep_their_order_whatever_their_ages():
    arrivals = {0: [arrival(1, 0.1, b"1" * 9000), arrival(1, 0.4, b"2" * 9000)]}
    assert list(refusals(arrivals, Level.EVENTS)) == [b"1", b"2"]


def test_a_light_sender_is_served_while_a_backlog_keeps_the_window_shut():
    served, refused, body = [], [], bytes(100_000)
    admission = Admission(lambda exchange, sent: served.append(exchange.head.sender[0]) or len(sent))
    for step in range(40):
        arrivals = [arrival(100 * step + number, 0, body, "backlog") for number in range(20)]
        arrivals += [arrival(-1 - step, 0.2, body, "live")] * (step % 4 == 0)
        room = -1 if step else 6 << 20  # An idle gateway takes all of the first turn.
        refused += admission.turn(iter(arrivals), room, Level.EVENTS, False, step / 20)[1]
    assert served.count("live") == 10 and served.count("backlog") < 40
    assert {exchange.head.sender[0] for exchange, _ in refused} == {"backlog"}


def test_once_refusals_cost_too_much_senders_wait_as_long_as_they_may_and_fewer_are_refused():
    """Each sender comes back 0.1 s after its answer. Every turn has room for a tenth of them."""

    def count_refusals():
        def serve(exchange, sent):
            due[exchange.head.sender.connection] = now + 0.1
            return len(sent)

        admission, due, body, count = Admission(serve), dict.fromkeys(range(500), 0.0), bytes(60_000), 0
        for step in range(200):
            now = step / 10
            arrivals = [
                arrival(each, 0, body, each + 0.5) for each in list(due) if due[each] <= now and due.pop(each) >= 0
            ]
            _, refused = admission.turn(iter(arrivals), 50 * len(body), Level.EVENTS, False, now, 0.25)
            due |= {exchange.head.sender.connection: now + 0.1 for exchange, _ in refused}
            count += len(refused) * (now > 10)
        return count

    with patch("kestrel.ingest.admission.MOST_WASTE", math.inf):
        usual = count_refusals()
    assert 0 < count_refusals() < 0.6 * usual
