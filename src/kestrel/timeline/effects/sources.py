"""What is remembered of imported files. The package `sources` gives the values their meaning."""

from kestrel.timeline import records
from kestrel.timeline.prefix import Prefix


def store(timeline: Prefix, record: records.Sources) -> bool:
    if record.seen != timeline.sources_changed:
        return False
    for name, value in record.values.items():
        if value:
            timeline.sources[name] = value
        else:
            timeline.sources.pop(name, None)
    timeline.sources_changed = timeline.position
    return True
