"""Apart from what is marked as new, messages, records and stored values have the previous release's shapes."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import pytest
from msgspec import Struct, inspect

from kestrel import levels
from kestrel.errors import Conflict, Damaged
from kestrel.log.entry import Entry
from kestrel.settings import Settings
from kestrel.timeline.records import Expire, Level, Placed, Record, decode_record, encode_record, readable
from kestrel.timeline.timeline import Timeline


@pytest.fixture(scope="module")
def shapes(previous):
    script = Path(__file__).with_name("shapes.py")
    return [json.loads(subprocess.check_output([python, "-P", script])) for python in (previous, sys.executable)]


def test_the_same_topics_are_served(shapes):
    old, new = (each["topics"] for each in shapes)
    assert len(old) == 100
    assert old == new


def test_the_same_kinds_of_record_are_logged(shapes):
    assert shapes[0]["records"] == shapes[1]["records"]


def test_no_shape_has_changed(shapes):
    old, new = (each["structs"] for each in shapes)
    assert {"Timeline", "Cutover", "Route", "Cluster", "Bundle", "Status"} <= old.keys() & new.keys()
    del old["_Reply"]  # What we read of etcd's answers. No node sends or stores it.
    kept = {name: [each for each in old[name] if each in new[name]] for name in old.keys() & new.keys()}
    assert not {name: (old[name], new[name]) for name in kept if len(kept[name]) < min(len(old[name]), len(new[name]))}


def structs_in(kind, found):
    if isinstance(kind, inspect.StructType):
        if kind.cls in found:
            return found
        found[kind.cls] = kind
    for part in msgspec.structs.astuple(kind) if isinstance(kind, inspect.Type | inspect.Field) else kind:
        if isinstance(part, inspect.Type | inspect.Field | tuple):
            structs_in(part, found)
    return found


def test_no_part_of_a_record_drops_an_unknown_field():
    parts = structs_in(inspect.type_info(Record), {})
    assert len(parts) > 35
    assert not [kind for kind, shape in parts.items() if not shape.forbid_unknown_fields]
    with pytest.raises(msgspec.ValidationError, match="unknown field"):
        decode_record(encode_record({"type": "Expire", "floor": 1, "of_a_later_release": 2}))


class Widened(Struct):
    old: int = 0
    added: Annotated[list[int], levels.NEW] = []


def test_a_new_field_is_refused_below_its_level_at_any_depth_unless_it_has_its_default():
    assert not levels.novelty({"a": [(Widened(1),)]})
    assert readable(Expire(1), levels.PREVIOUS) and readable(Level(levels.NEWEST), levels.PREVIOUS)
    with pytest.raises(Conflict, match=r"Widened\.added needs level 5.*kestrel cluster finish-upgrade"):
        readable(Placed({"a": (Widened(added=[1]),)}), levels.PREVIOUS)


def test_a_level_rises_once_and_an_unknown_one_stops_the_replica():
    timeline = Timeline(Settings(), level=levels.PREVIOUS)

    def log(level):
        return timeline.apply(Entry(at := timeline.position + 1, 1, at, False, encode_record(Level(level))))

    assert log(levels.NEWEST) and not log(levels.NEWEST) and not log(levels.PREVIOUS)
    restored = Timeline.restore(timeline.snapshot())
    assert (restored.level, restored.upgraded) == (levels.NEWEST, 1)
    with pytest.raises(Damaged, match="upgrade the node"):
        log(levels.NEWEST + 1)
