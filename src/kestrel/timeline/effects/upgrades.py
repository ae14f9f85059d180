"""The position at which a log reaches a new level."""

import secrets

from msgspec.structs import replace

from kestrel import levels
from kestrel.errors import Damaged
from kestrel.settings import LaterSalt
from kestrel.timeline import records
from kestrel.timeline.effects.losses import date_losses, mark_later_losses
from kestrel.timeline.prefix import Prefix
from kestrel.timeline.revisions import ADVERTISERS


def level_record(timeline: Prefix, level: int) -> records.Level:
    """What a leader logs to reach that level."""
    return records.Level(level, b"" if timeline.settings.comparing_salt else secrets.token_bytes(16))


def raise_level(timeline: Prefix, record: records.Level) -> bool:
    if record.level > levels.NEWEST:
        raise Damaged(f"the log is at level {record.level}, which is unknown to this release; upgrade the node")
    if record.level <= timeline.level:
        return False
    before, timeline.level = timeline.level, record.level
    if before < 6:
        mark_later_losses(timeline, timeline.absent)
    if before < 7 <= record.level:
        date_losses(timeline)
    if before < 8 <= record.level:
        timeline.unnamed |= len(timeline.advertisers) >= ADVERTISERS  # Earlier levels forgot those that didn't fit.
    if before >= 5:
        return True
    settings, timeline.upgraded = timeline.settings, timeline.time
    if record.salt and not settings.comparing_salt:
        # No record that has been logged so far lies within the dedup window of this minute.
        since = settings.first_unreached(timeline.time) + settings.dedup_minutes
        timeline.settings = replace(settings, later_salt=LaterSalt(record.salt, since))
    return True
