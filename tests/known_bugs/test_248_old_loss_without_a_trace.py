"""Counts that an earlier release gave up get no mark if their minutes expired before the upgrade."""

from kestrel.log.entry import Entry
from kestrel.settings import MINUTE_MS
from kestrel.timeline.records import Expire, encode_record
from tests.known_bugs.expecting import known_bug, require
from tests.timeline.test_old_losses import backfilled, of_0_3


@known_bug("expiry took the absence and the span with it")
def test_expired_minutes_that_lost_their_counts_are_incomplete():
    timeline = backfilled(100, 200)
    timeline.time = timeline.archived_time = now = timeline.settings.retention_ms + 1000 * MINUTE_MS
    assert timeline.apply(Entry(1, 1, now, False, encode_record(Expire(500))))
    require(of_0_3(timeline).incomplete_in(100, 200), "no mark")
