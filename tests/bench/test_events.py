import json
import uuid

import numpy as np
import pytest

from kestrel.bench.events import EventSource, Shape, Zipf

NOW = 1_767_225_600_000


def lines(shape: Shape, count: int = 2000, seed: int = 1, lane: int = 0) -> list[bytes]:
    source = EventSource(shape, seed, lane, lanes=2)
    return bytes(source.render(source.draw(np.full(count, NOW))).body()).splitlines()


def events(shape: Shape, **options: int) -> list[dict]:
    return [json.loads(line) for line in lines(shape, **options)]


def test_the_standard_event():
    drawn = events(Shape(), count=20_000)
    fields = {"id", "type", "advertiser", "campaign", "time", "user", "ip", "user_agent", "publisher", "server"}
    assert all(event.keys() == fields and event["time"] == NOW for event in drawn)
    assert all(uuid.UUID(event["id"]).version == 4 for event in drawn)
    assert 300 < sum(event["type"] == "click" for event in drawn) < 500
    assert len({event["user_agent"] for event in drawn}) == 200
    assert 280 < np.mean([len(line) for line in lines(Shape())]) < 335


def test_a_seed_decides_everything():
    assert lines(Shape()) == lines(Shape()) != lines(Shape(), seed=2)


@pytest.mark.parametrize("ids", ["uuid", "long", "numeric"])
def test_lanes_and_seeds_share_no_id(ids):
    drawn = [
        event["id"] for seed in (1, 2) for lane in (0, 1) for event in events(Shape(ids=ids), seed=seed, lane=lane)
    ]
    assert len(set(drawn)) == len(drawn)
    assert isinstance(drawn[0], int) if ids == "numeric" else len(drawn[0]) == {"uuid": 36, "long": 128}[ids]


def test_lanes_share_no_user():
    first, second = ({event["user"] for event in events(Shape(clicks=1), lane=lane)} for lane in (0, 1))
    assert not first & second


def test_a_whale_and_unknown_fields():
    shape = Shape(whale=0.8, extra_bytes=2000)
    drawn = events(shape)
    assert 0.78 < sum(event["advertiser"] == "a0" for event in drawn) / len(drawn) < 0.86
    assert drawn[0]["slot"]["width"] == 300
    assert 2200 < len(lines(shape)[0]) < 2400


def test_zipf_draws_what_a_plain_search_would():
    weights = np.cumsum(1 / np.arange(1, 120_001))
    plain = np.searchsorted(weights / weights[-1], np.random.default_rng(5).random(100_000), side="right")
    assert (Zipf(120_000, 1.0).draw(np.random.default_rng(5), 100_000) == plain).all()
