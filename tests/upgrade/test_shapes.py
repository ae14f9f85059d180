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
from kestrel.net import codec
from kestrel.net.link import Link
from kestrel.settings import Settings
from kestrel.timeline import checkpoint
from kestrel.timeline.records import Expire, Level, Record, decode_record, encode_record, readable
from kestrel.timeline.timeline import Timeline

RETIRED_TOPICS = {}
"""Why the previous release does without each."""
CHANGED_STRUCTS = {
    "Sealing": "It lost `packs_views`, which the previous release never reads.",
    "CountShares": "It lost `in_pieces`, likewise.",
    "NodeReport": "It lost `work_us` and `recent_work_us`, whose defaults say that a machine's speed is not known.",
    "_Reply": "It is etcd's reply, which no node sends or stores.",
}
"""Why the previous release still reads each, and writes what this one reads."""
NEW_FORMATS = {
    "cluster.identity.FOLDER_FORMAT = 6": "`claim_folder` writes the format of the cluster's level.",
}
"""What keeps each from the previous release, or why that reads it rightly."""


@pytest.fixture(scope="module")
def shapes(previous):
    script = Path(__file__).with_name("shapes.py")
    return [
        json.loads(subprocess.check_output([python, "-P", script, str(levels.PREVIOUS)]))
        for python in (previous, sys.executable)
    ]


def test_the_same_topics_are_served(shapes):
    old, new = (each["topics"] for each in shapes)
    assert len(old) >= 132
    assert new == {number: name for number, name in old.items() if name not in RETIRED_TOPICS}


def test_the_same_kinds_of_record_are_logged(shapes):
    assert shapes[0]["records"] == shapes[1]["records"]


def test_no_shape_has_changed(shapes):
    """If this fails, mark the new field with `levels.Since`."""
    old, new = (each["structs"] for each in shapes)
    assert {"Timeline", "Cutover", "Route", "Cluster", "Bundle", "Status", "Invoice"} <= old.keys() & new.keys()
    changed = {}
    for name in old.keys() & new.keys():  # Several structs may share a name.
        gone = [each for each in old[name] if each not in new[name]]
        come = [each for each in new[name] if each not in old[name]]
        if gone and come:
            changed[name] = {line for each in gone for line in each} ^ {line for each in come for line in each}
    assert changed.keys() == CHANGED_STRUCTS.keys(), changed


def test_each_new_format_is_accounted_for(shapes):
    old, new = (set(each["formats"]) for each in shapes)
    assert {"archive.block.FORMAT = 2", "counting.batches._EXTRAS = 34", "storage.wal.format.VERSION = 1"} <= old
    assert new - old == NEW_FORMATS.keys()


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
    added: Annotated[bool, levels.Since(8)] = False
    count: int = 0


class Tagged(Struct, array_like=True, tag=7):
    required: int
    added: Annotated[int, levels.Since(8)] = 0


@pytest.mark.parametrize("value", [Sparse(0, False), Tagged(0)])
def test_trimming_keeps_all_that_is_not_new(value):
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(levels.trimmed(value, 7)), type=type(value)) == value


class Widened(Struct):
    old: int = 0
    added: Annotated[list[int], levels.Since(8)] = []


class Holder(Struct):
    parts: dict[str, tuple[Widened, ...]]
    hint: Annotated[bool, levels.Since(8, ignorable=True)] = False


def test_a_new_field_is_refused_below_its_level_at_any_depth_unless_it_has_its_default():
    assert not levels.novelty(Holder({"a": (Widened(1),)}), 7)
    assert readable(Expire(1), 7) and readable(Level(levels.NEWEST), 7)
    with pytest.raises(Conflict, match=r"Widened\.added needs level 8.*kestrel cluster finish-upgrade"):
        readable(Holder({"a": (Widened(added=[1]),)}), 7)
    with pytest.raises(Conflict, match=r"Holder\.hint"):
        readable(Holder({}, hint=True), 7)


def test_a_message_that_an_older_node_would_misread_is_reported(caplog):
    codec.for_peer(Holder({"a": (Widened(added=[1]),)}), 8)
    codec.for_peer(Holder({"a": (Widened(1),)}, hint=True), 7)
    assert not caplog.text
    codec.for_peer(Holder({"a": (Widened(added=[1]),)}), 7)
    assert "Widened.added was sent to a node of level 7" in caplog.text


def test_a_request_leaves_out_unused_new_fields_while_the_peers_level_is_unknown():
    link = Link("n1", None, None, None)
    assert msgspec.msgpack.decode(codec.encode(link.for_peer(Widened(1)))) == {"old": 1}


class WiderTimeline(Timeline):
    added: Annotated[int, levels.Since(8)] = 0


def test_a_checkpoint_has_a_new_field_only_from_its_level_on():
    assert "added" not in msgspec.msgpack.decode(checkpoint.encode(WiderTimeline(Settings(), 7)))
    assert msgspec.msgpack.decode(checkpoint.encode(WiderTimeline(Settings(), 8, added=1)))["added"] == 1
    with pytest.raises(Damaged, match=r"WiderTimeline\.added"):
        checkpoint.encode(WiderTimeline(Settings(), 7, added=1))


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
