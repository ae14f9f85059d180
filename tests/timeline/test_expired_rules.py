"""Counts that outlast their raw records keep their epoch's number, but need neither its code nor its lists."""

import json

import pytest

from kestrel.archive.tally import caps_clicks
from kestrel.billing.late import blocks_all_of
from kestrel.counting.decode import Router
from kestrel.counting.definition import supports_all
from kestrel.counting.epoch import Epoch, Rules
from kestrel.fastpath.state import State
from kestrel.partition.screen import Screen, run_job
from kestrel.stripes.rules import extract
from kestrel.timeline import checkpoint
from kestrel.timeline.timeline import Timeline
from tests.cluster import event
from tests.timeline.test_counts_retention import OLD, Keeping

SHAPES = "an epoch", "a piece of the epoch in force"


def lifted(shape, **fields):
    """The minutes before `OLD` are under an epoch with these fields."""
    script = Keeping()
    if shape == "an epoch":
        script.timeline.schedule = [(0, Epoch(2, **fields)), (OLD, Epoch(3))]
    else:
        script.timeline.schedule = [(0, Epoch(3, earlier=((OLD, Epoch(3, **fields)),)))]
    return script


@pytest.mark.parametrize("fields", [{"rules": Rules(custom={"uninstalled": {}})}, {"definition": 7999}], ids=str)
@pytest.mark.parametrize("shape", SHAPES)
def test_code_is_needed_until_its_raw_records_have_expired(shape, fields):
    timeline = (script := lifted(shape, **fields)).timeline
    for minutes, is_able in (50, False), (500, True):
        script.age(minutes)
        assert State(timeline.settings, timeline.snapshot()).able == is_able
        assert supports_all(checkpoint.decode(extract(timeline, None), Timeline).judging_epochs()) == is_able
    assert caps_clicks(timeline.schedule) == ("definition" in fields)


@pytest.mark.parametrize("shape", SHAPES)
def test_short_lists_expire_with_the_raw_records(shape):
    timeline = (script := lifted(shape, rules=Rules(block_users=("jane",)), sums={"click": "price"})).timeline
    number = timeline.epoch_of(OLD - 1).number
    for minutes, is_kept in (50, True), (500, False), (100, False):
        script.age(minutes)
        assert (b"jane" in timeline.snapshot().state) == is_kept
        old = timeline.epoch_of(OLD - 1).at(OLD - 1)
        assert (old.number, old.sums) == (number, {"click": "price"})
        assert not blocks_all_of(Epoch(4), old, "click")


@pytest.mark.parametrize("fields", [{"rules": Rules(custom={"uninstalled": {}})}, {"definition": 7999}], ids=str)
@pytest.mark.parametrize("shape", SHAPES)
def test_an_event_that_is_too_old_is_not_tried_on_that_code(shape, fields):
    timeline = (script := lifted(shape, **fields)).timeline
    script.age(500)
    events = [event(f"e{time}", time=time) for time in ((OLD - 1) * 60_000, timeline.time)]
    (router := Router(1)).add("\n".join(map(json.dumps, events)).encode(), False)
    scopes = (screen := Screen()).scopes(timeline, parts := router.drain())
    assert run_job(None, screen.job(timeline, scopes, parts, 0.0)) == []
