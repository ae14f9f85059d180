"""Counts with a retention of their own: what each floor takes, and that nothing between the floors changes unseen."""

import pytest
from msgspec.structs import replace

from kestrel.backup.succession import shortfall
from kestrel.counting.epoch import Epoch
from kestrel.errors import Unavailable
from kestrel.serving.windows import label_minute
from kestrel.settings import END_OF_TIME, MINUTE_MS, Change, CountsRetention
from kestrel.slowpath.backfill import can_rebuild
from kestrel.slowpath.duties import plan_expiry
from kestrel.timeline import records
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from tests.timeline.test_timeline import NOW, Script, block

OLD = NOW - 900
KINDS = "archive", "index", "list", "block", "emptied"


class Keeping(Script):
    """It keeps raw records for 1,000 minutes and counts for 3,000, and has one file of each kind."""

    def __init__(self):
        super().__init__()
        self.configure(1000, 3000)
        files = tuple(FileRef(f"0/{kind}", kind, 1, b"", 1, OLD, OLD + 1, epoch=1) for kind in KINDS)
        assert self.cutover(self.timeline.position, NOW, files=files)

    def configure(self, raw, counts, counts_floor=0):
        own = CountsRetention(counts * MINUTE_MS, counts_floor)
        assert self.write(records.Configure(Change(self.timeline.position, 0, raw * MINUTE_MS, 0, counts=own)))

    def age(self, minutes, earned=END_OF_TIME):
        self.minute += minutes - 2
        for _ in range(2):
            self.next_minute()
            assert self.close()
        if record := plan_expiry(self.timeline, END_OF_TIME, earned):
            assert self.write(record)
        return self.minute - self.timeline.floor, self.minute - self.timeline.counts_floor

    @property
    def kinds(self):
        return {file.kind for file in self.timeline.files.values()}


def test_each_floor_takes_its_own_files():
    script = Keeping()
    assert script.age(500) == (1000, 1500) and script.kinds == {"block", "emptied"}
    assert label_minute(script.timeline, OLD).kind == "exact"
    assert script.age(2000) == (1000, 3000) and not script.kinds


def test_counts_expire_while_the_raw_floor_waits_for_a_longer_retention():
    script = Keeping()
    script.age(2000)
    script.configure(2500, 3000)
    assert script.age(500) == (1500, 3000)
    script.configure(4000, 3000)
    assert script.age(2000) == (3500, 4000)


def test_a_clock_that_jumps_deletes_few_counts_and_a_cut_all_that_it_names():
    timeline = (script := Keeping()).timeline
    script.age(5000, earned=20)
    assert timeline.counts_floor == timeline.floor == NOW - 980
    assert not script.write(records.Expire(timeline.floor, counts_floor=timeline.floor + 1))

    timeline = (script := Keeping()).timeline
    script.age(500)
    assert not script.write(records.Expire(timeline.floor, counts_floor=timeline.counts_floor + 1))
    script.configure(1000, 1200, counts_floor=script.minute - 1200)
    assert script.age(2, earned=0) == (1002, 1202)


def test_a_replay_that_switches_minutes_without_raw_records_raises_their_versions():
    timeline = (script := Keeping()).timeline
    assert script.write(records.BeginEpoch(Epoch(2), OLD)) and script.stage(files=(block("0/staged", 2, OLD),))
    script.age(1500)
    assert timeline.replay.start == OLD < timeline.floor
    before = label_minute(timeline, OLD)
    assert script.write(records.Prepare(Epoch(2))) and script.write(records.Enforce(2))
    assert script.stage() and script.write(records.Switch(2))
    after = label_minute(timeline, OLD)
    assert (after.epoch, after.cause) == (2, "epoch") and after.version > before.version


def test_a_lost_block_without_raw_records_is_never_served_as_zero_and_holds_back_no_expiry():
    timeline = (script := Keeping()).timeline
    script.age(500)
    before = label_minute(timeline, OLD)
    assert not can_rebuild(timeline, timeline.files["0/block"])
    assert script.write(records.Missing(("0/block",)))
    assert script.age(100)[0] == 1000
    assert script.write(records.AcceptLoss(("0/block",), ()))
    script.age(100)
    assert timeline.uncounted() == [(OLD, OLD + 1)]
    assert script.write(records.Backfill((), (), ("0/block",), (), timeline.archived, timeline.switched))
    after = label_minute(timeline, OLD)
    assert after.version > before.version and replace(after, incomplete=False) != after


@pytest.mark.parametrize("is_cut", [False, True])
def test_the_counts_floor_waits_until_a_given_up_block_is_marked_incomplete(is_cut):
    timeline = (script := Keeping()).timeline
    assert script.write(records.Book("a1", 0, "rates", b"x"))
    script.age(500)
    assert script.write(records.Missing(("0/block",))) and script.write(records.AcceptLoss(("0/block",), ()))
    if is_cut:
        script.configure(1000, 1200, counts_floor=script.minute - 1200)
    assert script.age(2 if is_cut else 2000)[0] == 1000 and timeline.counts_floor == OLD
    with pytest.raises(Unavailable):
        timeline.check_complete(OLD, OLD + 1, "a1")
    assert script.write(records.Backfill((), (), ("0/block",), (), timeline.archived, timeline.switched))
    script.age(2)
    assert timeline.counts_floor > OLD and timeline.incomplete == [(OLD, OLD + 1)]


def test_a_backup_keeps_a_block_that_the_cluster_has_given_up():
    timeline = (script := Keeping()).timeline
    script.age(500)
    backup = Timeline.restore(timeline.snapshot())
    assert script.write(records.Missing(("0/block",))) and script.write(records.AcceptLoss(("0/block",), ()))
    assert script.write(records.Backfill((), (), ("0/block",), (), timeline.archived, timeline.switched))
    assert "has given up 0/block" in shortfall(backup, timeline, timeline.time)
    assert not shortfall(backup, timeline, timeline.time, lacking={"0/block"})
    assert not shortfall(Timeline.restore(timeline.snapshot()), timeline, timeline.time)
