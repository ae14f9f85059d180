"""The position at which a log reaches a new level."""

from kestrel import levels
from kestrel.errors import Damaged
from kestrel.timeline import records
from kestrel.timeline.prefix import Prefix


def raise_level(timeline: Prefix, record: records.Level) -> bool:
    if record.level > levels.NEWEST:
        raise Damaged(f"the log is at level {record.level}, which is unknown to this release; upgrade the node")
    if record.level <= timeline.level:
        return False
    timeline.level, timeline.upgraded = record.level, timeline.time
    return True
