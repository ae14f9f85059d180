"""The two records of a stripe's log. Both are copies of what its home has committed."""

from kestrel.timeline import records
from kestrel.timeline.prefix import Closing, Prefix


def adopt(timeline: Prefix, record: records.Adopted) -> bool:
    following, barrier = timeline.following, record.barrier
    if following is None or barrier.position < following.barrier.position:
        return False
    if barrier.position > following.barrier.position:
        following.adopted = timeline.position
    if barrier.closed_until > timeline.closed_until:
        timeline.closings.append(Closing(barrier.closed_until, timeline.position))
    following.barrier, following.accepting = barrier, barrier.accepting
    timeline.settings, timeline.floor = barrier.settings, barrier.floor
    return True


def release(timeline: Prefix, record: records.Released) -> bool:
    following = timeline.following
    if following is None or record.stamp <= following.stamp:
        return False
    following.stamp, following.released = record.stamp, record.home_position
    if record.through > timeline.archived:
        timeline.archived, timeline.archived_time = record.through, record.through_time
    timeline.exact_until = max(timeline.exact_until, record.exact_until)
    timeline.closings = [each for each in timeline.closings if each.until > timeline.exact_until]
    timeline.runs, timeline.absent = list(record.runs), {each.file.name: each for each in record.absent}
    return True
