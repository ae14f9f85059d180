"""Counts the events that came for a period after it was billed, which tells an adjustment its causes. For a worker."""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cache

import pyarrow.compute as pc

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Selection
from kestrel.billing.books import Period
from kestrel.billing.charges import LateEvents
from kestrel.errors import KestrelError
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


class NeedsArchives(KestrelError):
    """Few invoices do, and the list of archives is long, so a job gets it only when it asks."""


def late_events(
    store: FileStore, timeline: Timeline, archives: Sequence[FileRef] | None, advertiser: str
) -> LateEvents:
    @cache
    def count(period: Period, after: int) -> Mapping[str, int] | None:
        lost = (each.file for each in timeline.absent.values() if each.file.kind == "archive")
        if period[0] < timeline.floor or any(after < file.last and file.overlaps(*period) for file in lost):
            return None
        if archives is None:
            raise NeedsArchives("the causes of an adjustment depend on raw records")
        selection, found = Selection(Minutes(*period), after, timeline.archived, [advertiser]), Counter[str]()
        for part in selection.parts(store, archives):
            records = selection.read(part, ("campaign", "duplicate"))
            new = records["campaign"].filter(pc.invert(records["duplicate"]))
            found.update({each["values"]: each["counts"] for each in pc.value_counts(new).to_pylist()})
        return found

    return count
