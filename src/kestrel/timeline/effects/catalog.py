"""Which files exist, and which nodes or bucket hold them. None of this changes a count."""

from collections.abc import Iterable

from msgspec.structs import replace

from kestrel.timeline import records
from kestrel.timeline.effects.common import add_files, drop_files
from kestrel.timeline.files import FileRef
from kestrel.timeline.prefix import Prefix


def rewrite(timeline: Prefix, record: records.Rewrite) -> bool:
    if not record.removed or not timeline.files.keys() >= set(record.removed):
        return False
    drop_files(timeline, [timeline.files[name] for name in record.removed])
    add_files(timeline, record.added)
    return True


def add_emptied(timeline: Prefix, record: records.Emptied) -> bool:
    add_files(timeline, record.added)
    return True


def place(timeline: Prefix, record: records.Placed) -> bool:
    for name in timeline.files.keys() & record.holders.keys():
        if not timeline.files[name].bucket:
            timeline.files[name] = replace(timeline.files[name], holders=record.holders[name])
    return True


def begin_upload(timeline: Prefix, record: records.Uploading) -> bool:
    for file in _outside(timeline, record.bucket, record.names):
        timeline.unheld[file.name] = replace(file, holders=(), bucket=record.bucket)
    return True


def finish_upload(timeline: Prefix, record: records.Uploaded) -> bool:
    for file in _outside(timeline, record.bucket, record.names):
        timeline.unheld.pop(file.name, None)
        timeline.files[file.name] = replace(file, holders=(), bucket=record.bucket)
    return True


def forget_objects(timeline: Prefix, record: records.Deleted) -> bool:
    for name in record.names:
        timeline.unheld.pop(name, None)
    return True


def _outside(timeline: Prefix, bucket: str, names: Iterable[str]) -> list[FileRef]:
    """Those of the files that are on the disks, or in another bucket."""
    return [file for name in names if (file := timeline.files.get(name)) and file.bucket != bucket]
