"""The files of block lists, which an epoch needs before it can take effect."""

from collections.abc import Iterable

from msgspec.structs import replace

from kestrel.counting.epoch import Epoch
from kestrel.timeline import records
from kestrel.timeline.effects.common import add_files
from kestrel.timeline.prefix import Prefix

_Taking = records.Prepare | records.Enforce | records.BeginEpoch | records.Switch


def add_lists(timeline: Prefix, record: records.Lists) -> bool:
    add_files(timeline, tuple(file for file in record.files if file.name not in timeline.files))
    keep_lists(timeline, (file.name for file in record.files))
    return True


def has_lists(timeline: Prefix, record: _Taking, epoch: Epoch) -> bool:
    return not record.needs_lists or timeline.holds(epoch.list_files())


def keep_lists(timeline: Prefix, names: Iterable[str]) -> None:
    """Until the present minutes expire, since an invoice or an undo may need them after their epoch is replaced."""
    for name in timeline.files.keys() & set(names):
        timeline.files[name] = replace(timeline.files[name], end=timeline.settings.first_unreached(timeline.time))


def end_lack_of_lists(timeline: Prefix, start: int, end: int) -> None:
    """The minutes [start, end) have been counted anew, under an epoch whose lists are held."""
    for name, each in timeline.absent.items():
        if each.file.kind == "list" and 0 < each.end <= end:
            timeline.absent[name] = each.ended_at(start if start > timeline.floor else 0)
