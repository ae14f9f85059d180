"""Requests that repeat their head skip the parser, and must mean the same as if they had not."""

import pytest

from kestrel.http.connection import Connection
from tests.gateway.harness import request
from tests.gateway.stage import Stage, event, ndjson


def post(*ids):
    return request("POST", "/v1/events", ndjson(*map(event, ids)))


@pytest.fixture
def stage():
    return Stage()


@pytest.fixture
def regular(stage):
    with stage.running() as web:
        client = web.connect()
        assert [client.send(post(name)).read().status for name in "abc"] == [200] * 3
        yield client


def test_a_repeated_head_is_not_parsed(regular, stage, monkeypatch):
    monkeypatch.setattr(Connection, "on_input", None)
    assert regular.send(post(*range(100))).read().json["saved"] == 100
    assert regular.send(post("d")).read().json["saved"] == 1


def test_a_head_with_a_percent_sign_repeats_like_any_other(regular, monkeypatch):
    odd = post("d").replace(b"\r\n", b"\r\nX-Note: 100%d %b\r\n", 1)
    assert [regular.send(odd).read().status for _ in range(2)] == [200] * 2
    monkeypatch.setattr(Connection, "on_input", None)
    assert regular.send(odd).read().json["saved"] == 1


def test_two_requests_in_one_read_are_two(regular):
    regular.send(post("d") + post("e", "f"))
    assert [regular.read().json["saved"] for _ in range(2)] == [1, 2]


def test_another_token_is_checked(regular):
    assert regular.send(post("d").replace(b"Bearer ", b"Bearer x")).read().status == 401


@pytest.mark.parametrize("cut", [2, 5, 30, -1])
def test_a_request_that_began_in_the_last_read_is_not_taken_for_a_new_one(regular, stage, cut):
    inner = post("inner")
    assert regular.send(post("d") + inner[:cut]).read().status == 200
    assert regular.send(inner[cut:]).read().json["saved"] == 1
    assert regular.send(post("e")).read().json["saved"] == 1
    assert stage.written[0] == ["a", "b", "c", "d", "inner", "e"]


def test_a_body_that_looks_like_a_request_stays_a_body(regular, stage):
    inner = post("inner")
    outer = request("POST", "/v1/events", inner)
    assert regular.send(post("d") + outer[: -len(inner)]).read().status == 200
    assert regular.send(inner).read().status == 422
