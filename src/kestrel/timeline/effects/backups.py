"""Backups that were taken of this log, and the one that it is restored from."""

from msgspec.structs import replace

from kestrel.timeline import checkpoint, records
from kestrel.timeline.effects.common import add_files, drop_files
from kestrel.timeline.effects.gaps import add_gap
from kestrel.timeline.effects.stripes import end_stripes, recount_all
from kestrel.timeline.effects.upgrades import raise_level
from kestrel.timeline.prefix import EXPORTS, Closing, Prefix


def note_export(timeline: Prefix, record: records.Exported) -> bool:
    timeline.exports = [*timeline.exports[1 - EXPORTS :], record.mark]
    return True


def receive(timeline: Prefix, record: records.Receive) -> bool:
    add_files(timeline, tuple(replace(file, kind="incoming") for file in record.files))
    return True


def restore(timeline: Prefix, record: records.Restore) -> bool:
    backup = checkpoint.decode(record.state, Prefix)
    if timeline.spread.stripes or timeline.spread.resize:
        return False
    if timeline.books or any(file.kind != "incoming" for file in timeline.files.values()):
        return False
    if backup.settings.fixed != timeline.settings.fixed or backup.position >= timeline.position:
        return False
    if not backup.files.keys() - backup.absent.keys() <= timeline.files.keys() or timeline.time < backup.time:
        return False
    # The backed-up cluster's objects are never this one's to read, or to delete.
    for name, file in backup.files.items():
        own = timeline.files.get(name)
        backup.files[name] = replace(file, holders=own.holders if own else (), bucket=own.bucket if own else "")
    drop_files(timeline, [file for name, file in timeline.files.items() if name not in backup.files])
    backup.unheld = timeline.unheld
    backup.lost.append((backup.archived, timeline.position))
    backup.position = backup.archived = timeline.position
    backup.time = backup.archived_time = timeline.time
    reopened = backup.closed_until > max(backup.exact_until, backup.settings.closed_until(timeline.time))
    backup.closings = [Closing(backup.closed_until, timeline.position)] if reopened else []
    backup.runs, backup.restored = [], True
    if backup.spread.serials:
        end_stripes(backup)
        recount_all(backup)
    backup.spread.runs, backup.spread.serials = [], max(backup.spread.serials, timeline.spread.serials)
    raise_level(backup, records.Level(timeline.level, timeline.settings.comparing_salt))
    if backup.level >= 8:
        backup.noted_loss = timeline.position
        add_gap(backup)
    for name in timeline.__struct_fields__:
        setattr(timeline, name, getattr(backup, name))
    return True
