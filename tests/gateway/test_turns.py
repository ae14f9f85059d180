"""When a gateway takes its turns, how much it keeps in flight, and whom a leader waits for."""

from collections import deque
from itertools import cycle, islice
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.counting.decode import Chunk
from kestrel.http.api import Sender
from kestrel.ingest import dispatch
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch
from kestrel.ingest.linger import Linger
from kestrel.load.credits import BACKLOGGED_BYTES, Credits
from kestrel.load.window import MOST_IN_A_TURN, TARGET_S, Window
from kestrel.partition.gathering import Gathering
from kestrel.partition.submit import Result, Submitted
from kestrel.times import TICK_S


@pytest.fixture
def shortages_last(monkeypatch):
    monkeypatch.setattr(dispatch._Queue, "is_full", lambda *_: True)


@pytest.mark.parametrize(
    ("requests_per_s", "senders", "is_dear", "period_s"),
    [
        pytest.param(2000, 500, False, TICK_S, id="busy"),
        pytest.param(2000, 500, True, 2 * TICK_S, id="many leaders"),
        pytest.param(40, 10, False, TICK_S, id="a trickle"),
        pytest.param(20, 10, False, 0.0, id="quiet"),
        pytest.param(40, 2, False, 0.0, id="senders that wait for each answer, beside idle sockets"),
    ],
)
def test_a_gateway_lingers_unless_it_is_quiet_or_would_hold_a_sender_back(requests_per_s, senders, is_dear, period_s):
    linger, requests = (
        Linger(),
        cycle(SimpleNamespace(head=SimpleNamespace(sender=Sender("", n))) for n in range(senders)),
    )
    for turn in range(300):
        linger.update(list(islice(requests, requests_per_s // 20)), requests_per_s * 500, 500, is_dear, turn / 20)
    assert linger.period_s == period_s


@pytest.mark.parametrize(("requests_per_s", "unanswered"), [(6000, 0), (2000, 450)], ids=["catching up", "held back"])
def test_a_gateway_that_is_behind_takes_a_turn_in_each_tick(requests_per_s, unanswered):
    linger = Linger()
    for turn in range(300):
        linger.note_unanswered(unanswered, 500, turn / 20)
        linger.update([None] * (requests_per_s // 20), requests_per_s * 5000, 500, True, turn / 20)
    assert linger.period_s == TICK_S


def test_the_window_grows_on_shared_cores_although_each_answer_takes_longer_than_its_target():
    window, sent = Window(), deque([0] * 4)
    for turn in range(100):
        window.finish(sent.popleft())
        window.update(turn / 20, turn / 20, waited_s=0.3 * turn / 20)
        sent.append(work := max(0, int(window.room)))
        window.inflight += work
    assert min(sent) == MOST_IN_A_TURN


def test_gateways_whose_clocks_differ_take_their_turns_together():
    leaders, moments = {"b": 0.017, "a": -0.004}, []
    for own_s in 0.0, 0.023, -0.011:
        linger = Linger()
        linger.period_s = TICK_S
        for number in range(40):
            for name, ahead_s in leaders.items():
                linger.hear(name, ahead_s - own_s - [0.0005, 0.02][number % 2], number / 20)
        moments.append((1000.01 + linger.wait_s(1000.01 + own_s)) % TICK_S)
    assert max(moments) - min(moments) < 0.001


@pytest.mark.parametrize(("busy", "room"), [(1.0, 40e6 * TARGET_S), (0.2, MOST_IN_A_TURN)])
def test_the_window_closes_only_while_the_node_is_short_of_cpu(busy, room):
    window = Window()
    for turn in range(200):
        window.inflight += 2_000_000
        window.finish(2_000_000)
        window.update(busy * turn / 20, turn / 20)
    assert window.room == pytest.approx(room, rel=0.01)


def test_a_leader_waits_only_for_the_gateways_that_are_due():
    gathering, complete = Gathering(), []
    for tick, gateways in enumerate(["ab", "a", "ab", "a", "a", "a"]):
        for gateway in gateways:
            gathering.arrive(gateway, TICK_S * (1 + (gateway == "b")), tick * TICK_S)
            complete.append(gathering.is_complete)
        gathering.end()
    assert complete == [True, True, True, False, True, True, False, True]


def test_credit_is_cut_by_a_standing_queue_shared_out_and_given_back():
    credits, most = Credits(), limits.QUEUED_BYTES_PER_PARTITION

    def run(start, seconds, wait_s):
        for step in range(seconds * 100):
            credits.saved("heavy", 90_000, wait_s, start + step / 100)
            credits.saved("light", 10_000, wait_s, start + step / 100)
        return credits.of("heavy"), credits.of("light")

    assert run(0, 2, 0.2) == (most, most)
    assert run(2, 3, 0.6) == pytest.approx((2.8e6, 1.2e6), rel=0.05)
    assert run(5, 4, 0.01) == (most, most)


def test_a_pause_of_the_gateway_leaves_the_window_open_for_its_backlog():
    window = Window()
    for turn in range(100):
        window.finish(2 * limits.MIB)
        window.update(0.6 * turn / 20, turn / 20)
    window.update(0.6 * 5, 5 + 10)
    assert window.room == MOST_IN_A_TURN


@pytest.mark.parametrize(
    ("short_logs", "credit", "usual_s", "own_s", "is_short_of_cpu", "is_refused"),
    [
        pytest.param(4, 10, 0.01, 0.1, True, False, id="most credits are cut"),
        pytest.param(1, 10, 0.3, 0.4, True, False, id="all logs are slow"),
        pytest.param(4, 10, 0.3, 0.4, False, True, id="with CPU to spare"),
        pytest.param(3, 10, 0.01, 0.1, True, True, id="the others are quick"),
        pytest.param(4, 10, 0.3, 1.0, True, True, id="far slower than the others"),
        pytest.param(4, BACKLOGGED_BYTES, 0.3, 0.4, True, True, id="behind with archiving"),
    ],
)
def test_decoded_events_are_not_refused_for_credit_while_the_whole_machine_is_slow(
    short_logs, credit, usual_s, own_s, is_short_of_cpu, is_refused, shortages_last
):
    session, owner = object(), SimpleNamespace(settle=lambda *_: None)
    dispatcher = Dispatcher(SimpleNamespace(leader_of=lambda _: "leader"), lambda _: session, 6)
    chunks = [Chunk(log, b"", 200_000, 1, 0, 0, bytes(4)) for log in range(6)]
    dispatcher.offer([PartitionBatch(owner, chunk) for chunk in chunks], 0)
    replies = [
        (part.ticket, Result("done"), credit if part.partition < short_logs else limits.QUEUED_BYTES)
        for part in dispatcher.take_parts(0)[session]
    ]
    dispatcher.receive(Submitted(replies), usual_s)
    dispatcher.offer([PartitionBatch(owner, chunks[0])], 1)
    dispatcher.waive_credit(is_short_of_cpu, now := 1 + own_s)
    assert dispatcher.lacks_credit(chunks[0], now) == (0 in dispatcher.allowances(now)) == is_refused


def test_the_stripes_of_one_overloaded_partition_keep_to_their_credit(shortages_last):
    """They are most of the logs, but say nothing about the machine (bug 1561)."""
    session, owner, stripes = object(), SimpleNamespace(settle=lambda *_: None), range(1024, 9 * 1024, 1024)
    dispatcher = Dispatcher(SimpleNamespace(leader_of=lambda _: "leader"), lambda _: session, 3)
    chunks = [Chunk(log, b"", 200_000, 1, 0, 0, bytes(4)) for log in (*stripes, 0, 1, 2)]
    dispatcher.offer([PartitionBatch(owner, chunk) for chunk in chunks], 0)
    replies = [
        (part.ticket, Result("done"), 10 if part.partition in stripes else limits.QUEUED_BYTES)
        for part in dispatcher.take_parts(0)[session]
    ]
    dispatcher.receive(Submitted(replies), 0.01)
    assert not dispatcher.waive_credit(True, 1)
    assert dispatcher.allowances(1).keys() == set(stripes)


@pytest.mark.parametrize(("senders", "least_bodies"), [(50, 1), (200, 2)], ids=["four a second", "one a second"])
def test_long_bodies_yield_only_to_senders_that_have_little_time_for_an_answer(senders, least_bodies):
    window, connections = Window(), cycle(range(senders))
    for turn in range(100):
        window.finish(100_000)
        window.note_senders(islice(connections, 10), turn / 20)
        window.update(turn / 20, turn / 20)
    assert window.for_bulk(100 * limits.MIB)[1] == least_bodies
