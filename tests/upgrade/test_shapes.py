"""Apart from what is marked as new, messages, records and stored values have the earlier releases' shapes."""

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
def shapes(earlier):
    script = Path(__file__).with_name("shapes.py")
    return [
        json.loads(subprocess.check_output([python, "-P", script, str(earlier.level)]))
        for python in (earlier.python, sys.executable)
    ]


def test_the_same_topics_are_served(shapes, earlier):
    old, new = (each["topics"] for each in shapes)
    assert len(old) == {4: 100, 5: 110, 6: 132}[earlier.level]
    assert old == new


def test_the_same_kinds_of_record_are_logged(shapes):
    assert shapes[0]["records"] == shapes[1]["records"]


def test_no_shape_has_changed(shapes, earlier):
    old, new = (each["structs"] for each in shapes)
    assert {"Timeline", "Cutover", "Route", "Cluster", "Bundle", "Status"} <= old.keys() & new.keys()
    del old["_Reply"]  # What we read of etcd's answers. No node sends or stores it.
    old.pop("Segment", None)  # A node gives it only to its own workers.
    for step in old.get("Step", ()) if earlier.level < 6 else ():  # Only a home's own worker is given these.
        step.remove("striped_counts: BytesType()")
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


class Sparse(Struct, omit_defaults=True):
    required: int
    flag: bool = True
    added: Annotated[bool, levels.Since(6)] = False
    count: int = 0


class Tagged(Struct, array_like=True, tag=7):
    required: int
    added: Annotated[int, levels.Since(6)] = 0


@pytest.mark.parametrize("value", [Sparse(0, False), Tagged(0)])
def test_trimming_keeps_all_that_is_not_new(value):
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(levels.trimmed(value, 5)), type=type(value)) == value


class Widened(Struct):
    old: int = 0
    added: Annotated[list[int], levels.Since(6)] = []


def test_a_new_field_is_refused_below_its_level_at_any_depth_unless_it_has_its_default():
    assert not levels.novelty({"a": [(Widened(1),)]}, 5)
    assert readable(Expire(1), levels.OLDEST) and readable(Level(levels.NEWEST), levels.OLDEST)
    with pytest.raises(Conflict, match=r"Widened\.added needs level 6.*kestrel cluster finish-upgrade"):
        readable(Placed({"a": (Widened(added=[1]),)}), 5)


def test_a_level_rises_once_and_an_unknown_one_stops_the_replica():
    timeline = Timeline(Settings(), level=levels.OLDEST)

    def log(level):
        return timeline.apply(Entry(at := timeline.position + 1, 1, at, False, encode_record(Level(level))))

    assert log(levels.NEWEST) and not log(levels.NEWEST) and not log(levels.OLDEST)
    restored = Timeline.restore(timeline.snapshot())
    assert (restored.level, restored.upgraded) == (levels.NEWEST, 1)
    with pytest.raises(Damaged, match="upgrade the node"):
        log(levels.NEWEST + 1)


def test_a_later_upgrade_does_not_move_the_time_since_which_sources_are_recorded():
    timeline = Timeline(Settings(), level=5)
    assert timeline.apply(Entry(1, 1, 1000, False, encode_record(Level(6, b"salt"))))
    assert (timeline.level, timeline.upgraded, timeline.settings) == (6, 0, Settings())
