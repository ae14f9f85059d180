from itertools import groupby

import pytest

from kestrel.gateway.balance import FUTILE_ROUNDS, LASTING_ROUNDS, MOST_UNDER_TLS, REST_ROUNDS, Leaving, Shedding
from tests.gateway.harness import request
from tests.gateway.stage import Stage, event, ndjson


@pytest.mark.parametrize(
    ("own", "peers"), [(0.45, [0.1] * 5), (0.99, [0.95] * 5), (0.9, [0.1]), (0.7, [0.1, 0.7, 0.8])]
)
def test_a_node_keeps_its_senders_unless_it_is_busy_and_stands_out(own, peers):
    shedding = Shedding(has_tls=False)
    assert not any(shedding.review(1000, own, peers) for _ in range(10))


def test_a_busy_moment_moves_nobody():
    shedding = Shedding(has_tls=False)
    assert not any(shedding.review(1000, own, [0.6] * 5) for own in [0.9, 0.95, 0.6] * 10)


def test_under_tls_few_move_at_a_time_until_the_node_is_like_its_peers():
    shedding, senders = Shedding(has_tls=True), 1000
    for _ in range(60):
        senders -= (moved := shedding.review(senders, 0.5 + senders / 2000, [0.6] * 5))
        assert moved <= MOST_UNDER_TLS
    assert 200 < senders < 400


def test_the_busiest_node_sheds_until_it_is_like_its_peers():
    shedding, senders = Shedding(has_tls=False), 1000
    for _ in range(20):
        senders -= shedding.review(senders, 0.5 + senders / 2000, [0.6] * 5)
    assert 200 < senders < 400


def test_it_rests_ever_longer_when_senders_have_nowhere_else_to_go():
    shedding = Shedding(has_tls=False)
    rounds = [shedding.review(1000, 0.9, [0.2] * 5) for _ in range(4 * REST_ROUNDS)][LASTING_ROUNDS - 1 :]
    runs = [len([*run]) for _, run in groupby(rounds)][:14]
    assert set(runs[::2]) == {FUTILE_ROUNDS} and runs[1::2] == [2, 4, 8, 16, 32, REST_ROUNDS, REST_ROUNDS]


def test_senders_that_a_slow_gateway_sends_over_stop_the_shedding_only_briefly():
    shedding, senders = Shedding(has_tls=True), 800
    for second in range(20):
        senders += 40 * (3 <= second < 7) - shedding.review(senders, 0.9, [0.6] * 5)
    assert senders < 700


@pytest.mark.parametrize("earlier", [1, 3])
def test_a_dismissed_sender_gets_its_answer_before_the_connection_closes(earlier):
    stage = Stage()
    with stage.running() as web:
        client = web.connect()
        for number in range(earlier):
            assert client.send(request("POST", "/v1/events", ndjson(event(number)))).read().status == 200
        [connection] = web.server.connections
        assert connection.sends_events
        web.do(connection.dismiss)
        assert client.send(request("POST", "/v1/events", ndjson(event("last")))).read().json["saved"] == 1
        assert client.is_ended()


def test_among_many_gateways_one_that_is_far_busier_sheds_quickly_and_one_a_little_busier_hardly():
    def moved(own: float) -> int:
        shedding = Shedding(has_tls=True)
        return [shedding.review(500, own, [0.6] * 5, gateways=48) for _ in range(LASTING_ROUNDS)][-1]

    assert 0 == moved(0.69) < moved(0.7) < 0.7 * MOST_UNDER_TLS and moved(1.0) > 5 * MOST_UNDER_TLS


def test_a_full_leader_among_many_gateways_sends_even_its_last_senders_away_although_more_keep_coming():
    shedding = Shedding(has_tls=True)
    rounds = [shedding.review(7, 0.9, [0.4, 0.5, 0.9, 0.9, 0.9], gateways=48) for _ in range(20)]
    assert set(rounds[LASTING_ROUNDS - 1 :]) == {7}


def test_a_rest_ends_when_senders_arrive_from_elsewhere():
    shedding = Shedding(has_tls=False)
    assert [shedding.review(100, 0.9, [0.2] * 5) for _ in range(FUTILE_ROUNDS + LASTING_ROUNDS)][-1] == 0
    assert shedding.review(400, 0.9, [0.2] * 5)


def test_a_slow_gateway_sends_its_senders_away_gradually_and_only_once_if_they_come_back():
    leaving = Leaving()
    assert leaving.review(500, False) == 0
    gone = [leaving.review(500, True) for _ in range(100)]
    assert max(gone) == 40 and sum(gone) == 500
    assert not any(leaving.review(0, False) for _ in range(20))
    assert leaving.review(100, True) == 8


def test_a_slow_gateway_also_sends_away_the_senders_that_came_while_its_own_left():
    leaving, senders = Leaving(), 500
    for _ in range(80):
        senders += 3 - leaving.review(senders, True)
    assert senders < 70
