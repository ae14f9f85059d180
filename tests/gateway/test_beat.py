"""Connections that are read on the beat behave like any other."""

import socket
import struct

import pytest
from kestrel.http.beat import BEAT_S, QUICK_S, Beat, until_next

from kestrel import limits
from kestrel.http import beat
from kestrel.times import until_beat
from tests.gateway.harness import eventually, request, running
from tests.gateway.stage import Stage, event, ndjson

pytestmark = pytest.mark.usefixtures("steady_clock")


@pytest.fixture
def stage(monkeypatch):
    monkeypatch.setattr(Beat, "review", lambda *_: None)
    stage = Stage()
    stage.beat.kept = True
    # A slow test machine must not end the beat as an overload would.
    monkeypatch.setattr(type(stage.ingest._admission), "is_calm", True)
    return stage


@pytest.fixture
def web(stage):
    with running(stage.api, stage.ingest.run, beat=stage.beat) as handle:
        yield handle


@pytest.fixture
def parked(web, stage):
    client = web.connect()
    assert client.call("POST", "/v1/events", ndjson(event("first"))).status == 200
    eventually(lambda: stage.beat.has_parked)
    return client


def post(*ids):
    return request("POST", "/v1/events", ndjson(*map(event, ids)))


def test_requests_are_saved_in_order_whatever_their_size(parked, stage):
    sizes = [1, 3, 5000, 2, 40_000, 1]
    bodies = [[f"{number}-{index}" for index in range(size)] for number, size in enumerate(sizes)]
    for ids in bodies:
        assert parked.send(post(*ids)).read().json["saved"] == len(ids)
    assert stage.written[0] == ["first", *(name for ids in bodies for name in ids)]


def test_a_deep_pipeline_is_answered(parked):
    parked.send(b"".join(post(number) for number in range(200)))
    assert [parked.read().status for _ in range(200)] == [200] * 200


def test_a_request_in_two_pieces_is_answered(parked, stage):
    whole = post("split")
    parked.send(whole[:-9])
    eventually(lambda: not stage.beat.has_parked)
    assert parked.send(whole[-9:]).read().json["saved"] == 1


def test_another_kind_of_request_ends_the_wait_for_the_beat(web, parked, stage):
    assert parked.call("GET", "/v1/nothing").status == 404
    assert not web.do(lambda: stage.beat.has_parked)


def test_a_client_that_closes_its_side_still_gets_its_answer(parked):
    parked.send(post("last")).socket.shutdown(socket.SHUT_WR)
    assert parked.read().json["saved"] == 1
    assert parked.is_ended()


@pytest.mark.parametrize("reset", [False, True])
def test_a_client_that_leaves_is_forgotten(web, parked, stage, reset):
    parked.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
    parked.close()
    eventually(lambda: not web.server.connections and not stage.beat.has_parked)


def test_a_sender_that_never_pauses_returns_to_the_loop_when_the_beat_ends(web, parked, stage):
    assert [parked.send(post(number)).read().status for number in range(3)] == [200] * 3

    def end_the_beat_with_a_request_waiting():
        parked.send(post("waiting"))
        stage.beat.kept = False
        stage.beat.collect()
        return stage.beat.has_parked

    assert web.do(end_the_beat_with_a_request_waiting) is False
    assert parked.read().json["saved"] == 1


def test_silent_connections_return_to_the_loop_when_the_beat_ends(web, parked, stage):
    web.do(lambda: setattr(stage.beat, "kept", False))
    eventually(lambda: not stage.beat.has_parked)
    assert parked.send(post("later")).read().json["saved"] == 1


@pytest.mark.parametrize(
    ("requests_per_s", "connections", "answer_s", "period_s"),
    [
        (2000, 500, 0.03, 2 * BEAT_S),
        (50, 500, 0.03, None),
        (100 / BEAT_S, 100, 0, QUICK_S),
        (50 / BEAT_S, 100, 0.1, QUICK_S),
        (2000, 8, 0.002, None),
    ],
)
def test_only_a_crowd_keeps_a_beat_and_one_that_waits_a_quick_one(requests_per_s, connections, answer_s, period_s):
    gateway = Beat()
    gateway.review(connections, 100.0)
    gateway.requests, gateway.answer_s = round(requests_per_s), answer_s
    gateway.review(connections, 101.0)
    assert (gateway.period_s if gateway.kept else None) == period_s
    gateway.close()


@pytest.mark.parametrize("period_s", [QUICK_S, BEAT_S, 2 * BEAT_S])
def test_a_flush_announces_exactly_the_moment_of_the_next(monkeypatch, period_s):
    gateway, now, announced = Beat(), 1_800_000_000.013, None
    gateway.period_s = period_s
    monkeypatch.setattr(beat.time, "time", lambda: now)
    for _ in range(20):
        wait_s, moment = gateway.next_flush()
        assert moment == announced or announced is None
        now, announced = now + wait_s + 0.004, gateway.after(moment)
    gateway.close()


@pytest.mark.parametrize(("strained", "beats"), [(False, 1), (True, 2)])
def test_slow_answers_shorten_the_beat_unless_the_gateway_is_overloaded(strained, beats):
    gateway = Beat()
    gateway.review(1000, 100.0)
    gateway.requests, gateway.answer_s, gateway.strained = 1500, 0.35, strained
    gateway.hurry(100.5)
    gateway.review(1000, 101.0)
    assert gateway.period_s == beats * BEAT_S
    gateway.close()


@pytest.mark.parametrize(
    ("senders", "answer_s", "request_bytes", "beats"),
    [
        (500, 0.05, 10_000, 2),
        (500, 0.12, 10_000, 1),
        (350, 0.03, 10_000, 1),
        (500, 0.05, 30_000, 1),
        (90, 0.03, 100, 1),
    ],
)
def test_every_second_beat_is_enough_unless_it_holds_senders_back(senders, answer_s, request_bytes, beats):
    gateway = Beat()
    gateway.review(5000, 100.0)
    gateway.requests, gateway.bytes, gateway.senders, gateway.answer_s = 2000, 2000 * request_bytes, senders, answer_s
    gateway.review(5000, 101.0)
    assert gateway.kept and gateway.period_s == beats * BEAT_S
    gateway.close()


def test_a_leader_that_holds_events_up_ends_the_longer_beat_at_once(parked, stage):
    stage.beat.period_s = 2 * BEAT_S
    stage.paused.add("x")
    parked.send(post("held"))
    eventually(lambda: stage.beat.period_s == BEAT_S)
    stage.move(0, "z")
    assert parked.read().status == 200


@pytest.mark.parametrize("about_s", [0.05, 0.1, 0.25, 1.0, 2.0])
def test_loops_of_any_pace_wake_just_after_a_beat(about_s):
    now = 1000.013
    for _ in range(5):
        now += (pause_s := until_beat(about_s, now))
        assert now % BEAT_S < 0.002
    assert abs(pause_s - about_s) <= BEAT_S


@pytest.mark.parametrize(("now", "wait"), [(10.25, 0.75), (10.999, 1.001), (11.001, 0.999)])
def test_a_timer_that_fires_early_does_not_repeat_the_beat(monkeypatch, now, wait):
    monkeypatch.setattr(beat.time, "time", lambda: now)
    assert until_next(1.0) == pytest.approx(wait)


@pytest.fixture
def repeating(parked):
    """Its head is known, so that its next request takes the shortcut."""
    assert [parked.send(post(f"same-{number}")).read().status for number in range(4)] == [200] * 4
    return parked


def hold(stage, client):
    """Sends a request, and returns once its answer is all that it lacks."""
    stage.paused.add("x")
    client.send(post("held-0"))
    eventually(lambda: not stage.dispatcher.idle)


def test_requests_behind_one_on_the_shortcut_are_answered_after_it(web, repeating, stage):
    hold(stage, repeating)
    repeating.send(request("GET", "/v1/nothing"))
    eventually(lambda: not stage.beat.has_parked)
    stage.move(0, "z")
    assert [repeating.read().status for _ in range(2)] == [200, 404]


def test_a_client_on_the_shortcut_that_closes_its_side_still_gets_its_answer(repeating, stage):
    hold(stage, repeating)
    repeating.socket.shutdown(socket.SHUT_WR)
    eventually(lambda: not stage.beat.has_parked)
    stage.move(0, "z")
    assert repeating.read().json["saved"] == 1
    assert repeating.is_ended()


def test_a_client_on_the_shortcut_is_told_to_avoid_the_gateway(web, repeating, stage):
    hold(stage, repeating)
    web.do(lambda: web.server.avoid(True))
    stage.move(0, "z")
    assert repeating.read().json["saved"] == 1
    assert repeating.is_ended()


def test_the_shortcut_does_not_keep_an_idle_connection_open(repeating, monkeypatch):
    monkeypatch.setattr(limits, "IDLE_CONNECTION_S", 0.0)
    assert repeating.is_ended()
