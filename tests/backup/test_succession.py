"""Which backup may replace which, and what stands in for epochs that one lacks."""

import pytest
from msgspec.structs import replace

from kestrel.backup.succession import diverges, missing_orders, shared_shortfall, shortfall
from kestrel.backup.wire import Shared
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import orders
from kestrel.epochs.orders import Order
from kestrel.settings import Settings
from kestrel.timeline.absences import Absence
from kestrel.timeline.epochs import Replay
from kestrel.timeline.files import FileRef
from kestrel.timeline.prefix import Books
from kestrel.timeline.timeline import Timeline


def archives(*spans):
    return {f"0/{span}": FileRef(f"0/{span}", "archive", 1, b"", *span) for span in spans}


OLD = Timeline(Settings(), position=100, files=archives((5, 0, 10), (5, 1440, 1450)), books={"a": Books(50)})
STAGED = Order(Epoch(2, Rules(tuple(f"publisher{number}" for number in range(1000)))))


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"files": archives((10, 0, 1450))}, ""),
        ({"files": archives((5, 1440, 1450)), "floor": 100}, ""),
        ({"lost": [(100, 200)]}, ""),
        ({"lost": [(99, 200)]}, "lost records"),
        ({"files": archives((4, 0, 10), (50, 1440, 1450))}, "lost records of 1970-01-01"),
        ({"books": {"a": Books(40)}}, "rates or invoices"),
        ({"time": 2 * 3_600_000}, "clock"),
    ],
)
def test_only_compaction_and_retention_may_take_from_a_backup(change, cause):
    found = shortfall(OLD, replace(OLD, position=300, **change), 0)
    assert cause in found and bool(found) == bool(cause)


def test_a_file_of_several_days_counts_too():
    old = replace(OLD, files=archives((9, 0, 3000)))
    assert "lost records" in shortfall(old, replace(old, files=archives((8, 0, 3000), (50, 9000, 9001))), 0)


def lose(timeline, name, accepted):
    absence = replace(Absence.of(timeline.files[name], timeline.settings), accepted=accepted)
    files = {other: file for other, file in timeline.files.items() if not (accepted and other == name)}
    return replace(timeline, files=files, absent={name: absence})


def test_a_given_up_file_may_leave_a_backup_only_if_that_lacks_it():
    name = min(OLD.files)
    absent, accepted = lose(OLD, name, accepted=False), lose(OLD, name, accepted=True)
    assert "has given up" in shortfall(absent, accepted, 0)
    assert not shortfall(absent, accepted, 0, lacking={name})
    assert not shortfall(accepted, accepted, 0)


@pytest.mark.parametrize(("first", "refused"), [(1, True), (101, False)])
def test_a_given_up_file_may_have_been_merged_from_those_of_the_backup(first, refused):
    merged = FileRef("0/merged", "archive", 1, b"", 10, 0, 1450, first=first, last=200)
    new = replace(OLD, position=300, files={merged.name: merged, **archives((50, 0, 9), (50, 1440, 1441))})
    assert bool(shortfall(replace(OLD, archived=100), lose(new, merged.name, accepted=True), 0)) == refused


@pytest.mark.parametrize(("version", "expected"), [(100, True), (101, False)])
def test_a_backup_without_marks_knows_every_file_from_before_its_position(version, expected):
    other = FileRef("0/other", "archive", 1, b"", 10, 0, 1450, version=version)
    assert diverges(OLD, replace(OLD, position=300, files={other.name: other})) == expected


def test_epochs_and_revocations_must_go_on():
    old = Shared([STAGED], ["1"])
    assert not shared_shortfall(old, Shared([orders.cancelled(STAGED)], ["1", "2"]))
    assert "epoch 2" in shared_shortfall(old, Shared([], ["1"]))
    assert "epoch 2" in shared_shortfall(old, Shared([Order(Epoch(2))], ["1"]))
    assert "revocations" in shared_shortfall(old, Shared([STAGED], []))


def test_a_backup_without_its_epochs_keeps_their_numbers():
    live, staged = Epoch(2, Rules(("bad",))), Epoch(4, Rules(("worse",)))
    timeline = replace(OLD, schedule=[(0, Epoch(1)), (7, live)], last_epoch=4, replay=Replay(staged, 3))
    expected = [Order(live, 7, activated=True), Order(Epoch(3), cancelled=True), Order(staged, 3)]
    assert missing_orders(Shared([], []), [timeline, OLD]) == expected
    assert missing_orders(Shared(expected, []), [timeline]) == []
