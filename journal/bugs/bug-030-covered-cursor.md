# A cursor that the backup covered was refused after the restore

**Found by** a model that tested operations.

**Cause.** A restore counts every position after the timeline's `archived` as lost. An idle partition's log goes on with
ticks and control records while `archived` stands still, so a cursor from after the last event lay in the lost range.

**Fix.** When no event is unarchived, the exported timeline has `archived` at its own position (`backup/export.py`). The
restore can't do this itself, since a timeline doesn't show whether events lie between the two. So backups by earlier
releases still refuse such a cursor, which costs a reader one fresh read.

**Test.** `test_a_cursor_from_after_the_last_event_works_after_a_restore` in `tests/backup/test_updates.py`.
