"""A plugin that no raw record can meet any more is uninstalled."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from kestrel.counting.epoch import Epoch, Exemption, Rules
from kestrel.fastpath.state import State
from kestrel.partition.screen import END_OF_LOG, Screen
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.replay import count_range
from tests.serving import world as serving
from tests.slowpath.world import MIDNIGHT, World, event

OLD, UNINSTALLED = MIDNIGHT - 100, 7999
CAPPED = Rules(max_clicks_per_user=2)
IN_PIECES = Epoch(1, CAPPED, earlier=((OLD, Epoch(1, definition=UNINSTALLED)),))


def straddling(folder: Path) -> World:
    """One row group has a click of the plugin's minutes, and a later one."""
    world = World(folder, rules=CAPPED)
    world.send(event("expired", OLD - 10, "click"), event("kept", OLD + 10, "click", user="u"))
    world.settle()
    world.timeline.schedule, world.timeline.floor = [(0, IN_PIECES)], OLD + 5
    return world


def test_late_clicks_are_counted(tmp_path: Path) -> None:
    world = straddling(tmp_path)
    world.send(*(event(name, OLD + 10, "click", user="u") for name in ("kept", "late", "over the cap")))
    world.settle()
    assert world.read("a", [OLD + 5, MIDNIGHT - 10])[0].campaigns == {"c": (0, 2, 0, 1)}


def test_the_log_can_be_read(tmp_path: Path) -> None:
    (page,) = straddling(tmp_path).log_pages("a", OLD + 5)
    assert [(line["event"]["id"], line["verdict"]) for line in page] == [("kept", "valid")]


def test_later_minutes_can_be_counted_again(tmp_path: Path) -> None:
    world = straddling(tmp_path)
    scope = IN_PIECES, 0, world.timeline.archived, OLD + 5, MIDNIGHT
    assert count_range(world.store, 0, world.timeline.settings, world.files("archive"), *scope)[1] == 1


def test_events_are_screened_without_a_definition_that_was_suspended(tmp_path: Path) -> None:
    timeline = straddling(tmp_path).timeline
    suspension = Exemption(IN_PIECES.at(0).plugin, 0, END_OF_LOG, 0, END_OF_TIME)
    timeline.schedule = [(0, Epoch(1, earlier=IN_PIECES.earlier, exempt=(suspension,)))]
    part = SimpleNamespace(min_time=MIDNIGHT * MINUTE_MS, max_time=MIDNIGHT * MINUTE_MS)
    assert Screen().scopes(timeline, [part], True) == []


@pytest.mark.parametrize("fields", [{"rules": Rules(custom={"uninstalled": {}})}, {"definition": UNINSTALLED}], ids=str)
def test_a_checkpoint_without_it_is_due_at_once(tmp_path: Path, fields: dict) -> None:
    """Each step is followed by a checkpoint. After a restart, no later entry is applied until some replica leads."""
    world = serving.World(tmp_path, 1, retention_minutes=60)
    world.timeline.schedule = [(0, Epoch(1, **fields)), (serving.START - 53, Epoch(2))]
    world.settle()
    world.expire()
    world.settle()
    assert not State(world.settings, checkpoint := world.state.snapshot()).able
    world.expire()
    while world.state.next_step():
        world.step()
        checkpoint = world.state.snapshot()
    assert State(world.settings, checkpoint).able
