"""A timeline as bytes, for the log's checkpoint and for backups.

`files` is left out. `days` has them instead, in compressed lists that are made and read one at a time. Checkpoints
from below level 6 have `files`.
"""

from typing import Generic, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.errors import Damaged
from kestrel.timeline.old_losses import mark_old_losses
from kestrel.timeline.prefix import Prefix
from kestrel.timeline.table import FILES_AT_ONCE, FileTable, pack

T = TypeVar("T", bound=Prefix)


class _Days(Struct):
    days: list[bytes] = []


def encode_some(timeline: Prefix) -> bool:
    """Returns whether `encode` has little left to do. Only the days that have changed are encoded again."""
    return timeline.table.summarise_some(pack)


def encode(timeline: Prefix) -> bytes:
    """Raises if it holds anything that its level lacks, since a replica of the previous release would drop that."""
    level = max(timeline.level, levels.PREVIOUS)
    if name := levels.novelty(replace(timeline, files={}), level):
        raise Damaged(f"a timeline of level {level} holds {name}, which that level lacks. This is a bug")
    left_out = {"files", *levels.new_fields(type(timeline), level)}
    others = {
        stored_as: levels.trimmed(getattr(timeline, name), level)
        for name, stored_as in zip(timeline.__struct_fields__, timeline.__struct_encode_fields__, strict=True)
        if name not in left_out
    }
    return msgspec.msgpack.encode(others | {"days": [day.summary(pack) for day in timeline.table.days()]})


class Decoding(Generic[T]):
    """Reads a checkpoint a few days at a time, since a long list of files takes a node's loop half a second."""

    def __init__(self, state: bytes, cls: type[T]) -> None:
        self.state = state
        self._timeline = timeline = msgspec.msgpack.decode(state, type=cls)
        if not 1 <= timeline.level <= levels.NEWEST:
            raise Damaged(f"checkpoint format {timeline.level} is unknown to this release; upgrade the node")
        timeline.files = FileTable(timeline.files)
        self._days = msgspec.msgpack.decode(state, type=_Days).days[::-1]

    def some(self) -> T | None:
        """Gives the timeline once it is whole."""
        timeline, enough = self._timeline, len(self._timeline.files) + 4 * FILES_AT_ONCE
        while self._days:
            if len(timeline.files) >= enough:
                return None
            timeline.table.add_day(self._days.pop())
        if timeline.level == 1:
            timeline.last_replay = timeline.last_epoch
        if timeline.level < 4:
            timeline.unnamed = True
            mark_old_losses(timeline)
        timeline.level = max(timeline.level, levels.OLDEST)
        return timeline


def decode(state: bytes, cls: type[T]) -> T:
    decoding = Decoding(state, cls)
    while (timeline := decoding.some()) is None:
        pass
    return timeline
