"""A timeline as bytes, for the log's checkpoint and for backups."""

from typing import TypeVar

import msgspec
from msgspec.structs import astuple

from kestrel import levels
from kestrel.errors import Damaged
from kestrel.timeline.old_losses import mark_old_losses
from kestrel.timeline.prefix import Prefix
from kestrel.timeline.table import FileTable

T = TypeVar("T", bound=Prefix)


def encode(timeline: Prefix) -> bytes:
    # The files come last, so that their megabytes are copied only once.
    others = dict(zip(timeline.__struct_encode_fields__, astuple(timeline), strict=True))
    del others["files"]
    return b"".join([msgspec.msgpack.encode(others | {"files": msgspec.Raw()}), *timeline.table.encoded()])


def decode(state: bytes, cls: type[T]) -> T:
    timeline = msgspec.msgpack.decode(state, type=cls)
    if not 1 <= timeline.level <= levels.NEWEST:
        raise Damaged(f"checkpoint format {timeline.level} is unknown to this release; upgrade the node")
    if timeline.level == 1:
        timeline.last_replay = timeline.last_epoch
    if timeline.level < 4:
        timeline.unnamed = True
        mark_old_losses(timeline)
    timeline.level, timeline.files = max(timeline.level, levels.PREVIOUS), FileTable(timeline.files)
    return timeline
