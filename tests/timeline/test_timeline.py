"""A record whose basis has changed takes no effect."""

import pytest

from kestrel.counting.epoch import Epoch
from kestrel.log.entry import Entry
from kestrel.settings import END_OF_TIME, MINUTE_MS, Settings
from kestrel.timeline import records
from kestrel.timeline.files import FileRef
from kestrel.timeline.spans import RECENT_SPANS
from kestrel.timeline.timeline import Timeline

NOW = 30_000_000


class Script:
    def __init__(self):
        self.timeline = Timeline(Settings(1, lateness_ms=0, ahead_ms=0, retention_ms=1000 * MINUTE_MS))
        self.minute = NOW
        self.write()
        assert self.close()

    def write(self, record=None):
        payload = records.encode_record(record) if record else b""
        return self.timeline.apply(Entry(self.timeline.position + 1, 1, self.minute * MINUTE_MS + 1, False, payload))

    def cutover(self, through, until, after=None, **fields):
        timeline = self.timeline
        after = timeline.archived if after is None else after
        return self.write(records.Cutover(after, through, timeline.time, until, timeline.switched, **fields))

    def close(self, **fields):
        closing = self.timeline.closings[0]
        return self.cutover(closing.through, closing.until, **fields)

    def next_minute(self):
        self.minute += 1
        self.write()

    def stage(self, **fields):
        replay = self.timeline.replay
        return self.write(
            records.Staged(2, replay.counted, self.timeline.archived, replay.start, END_OF_TIME, **fields)
        )


def block(name, epoch, start=NOW - 5):
    return FileRef(name, "block", 1, b"", 1, start, start + 1, epoch=epoch)


@pytest.fixture
def script():
    return Script()


def test_a_cutover_can_neither_repeat_nor_skip_positions(script):
    archived = script.timeline.archived
    script.write()
    assert not script.cutover(script.timeline.position, NOW, after=archived + 1)
    assert script.cutover(script.timeline.position, NOW)
    assert not script.cutover(script.timeline.position, NOW, after=archived)


def test_a_window_becomes_exact_only_at_the_position_where_it_closed(script):
    assert not script.cutover(script.timeline.position, NOW + 1)
    script.next_minute()
    through = script.timeline.closings[0].through
    script.write()
    assert not script.cutover(through + 1, NOW + 1)
    assert not script.cutover(through - 1, NOW + 1)
    assert not script.cutover(through + 1, NOW)
    closed_version = script.timeline.provisional_version(NOW)
    assert script.close()
    span = script.timeline.span_of(NOW)
    assert span.through == through and span.version > closed_version


def test_a_closing_with_nothing_left_to_archive_counts_once(script):
    script.write()
    through = script.timeline.position
    script.next_minute()
    assert script.cutover(through, NOW)
    assert script.cutover(through, NOW + 1, files=(block("first", 1, NOW),))
    assert not script.cutover(through, NOW + 1, files=(block("again", 1, NOW),))
    assert list(script.timeline.files) == ["first"]


def test_a_switch_waits_for_closing_and_for_what_was_archived_since_staging(script):
    script.cutover(script.timeline.position, NOW, files=(block("old", 1),))
    script.write(records.BeginEpoch(Epoch(2), NOW - 10))
    assert script.stage(files=(block("new", 2),))
    assert not script.write(records.Switch(2))
    assert script.write(records.Activate(2))
    assert not script.write(records.Cancel(2))
    assert not script.write(records.Switch(2))
    script.next_minute()
    script.close()
    assert not script.write(records.Switch(2))
    assert script.stage()
    stale = records.Cutover(script.timeline.archived, script.timeline.position, 0, NOW + 1, script.timeline.switched)
    assert script.write(records.Switch(2))
    assert not script.write(stale)
    assert list(script.timeline.files) == ["new"]
    assert [script.timeline.epoch_of(minute).number for minute in (NOW - 11, NOW - 10, NOW + 5)] == [1, 2, 2]


def test_a_replay_task_counts_once(script):
    script.write(records.BeginEpoch(Epoch(2), NOW - 10))
    task = records.Staged(2, 0, script.timeline.archived, NOW - 10, NOW - 4, (block("a", 2),))
    assert script.write(task)
    assert not script.write(task)
    assert script.write(records.Cancel(2))
    assert not script.timeline.files


def test_retention_waits_for_a_replay_and_keeps_the_books(script):
    script.write(records.Book("a1", 0, "rates", b"x"))
    script.write(records.BeginEpoch(Epoch(2), NOW - 1000))
    script.minute += 10
    script.write()
    script.close()
    assert not script.write(records.Expire(NOW - 995))
    script.write(records.Cancel(2))
    assert not script.write(records.Expire(NOW - 900))
    assert script.write(records.Expire(NOW - 995))
    assert script.timeline.books["a1"].entries == {"rates": b"x"}


def test_the_checkpoint_does_not_grow_with_the_minutes(script):
    versions = []
    for _ in range(5 * RECENT_SPANS):
        script.next_minute()
        script.close()
        versions.append(script.timeline.span_of(NOW).version)
    assert versions == sorted(versions)
    assert len(script.timeline.spans) < 2 * RECENT_SPANS
    assert Timeline.restore(script.timeline.snapshot()) == script.timeline
