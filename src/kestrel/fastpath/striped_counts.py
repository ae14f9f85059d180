"""What the stripes have added to a home's open windows. Every replica of the home keeps it, also in its checkpoint.

So a home builds its fold without asking a stripe, and without reading their archives.
"""

from kestrel.archive import packing
from kestrel.counting.definition import Counter
from kestrel.timeline.records import Cutover, Enforce, Gathered, Record, Recounted
from kestrel.timeline.timeline import Timeline


class StripedCounts:
    def __init__(self, timeline: Timeline) -> None:
        """Takes the counts out of a timeline that has just been read from a checkpoint."""
        self._timeline = timeline
        self.current, self.pending = Counter(), Counter()
        (current, pending), timeline.striped_counts = timeline.striped_counts, (b"", b"")
        packing.load(current, self.current)
        packing.load(pending, self.pending)

    def export(self) -> tuple[bytes, bytes]:
        return packing.export(self.current), packing.export(self.pending)

    def observe(self, record: Record, *served: Counter) -> None:
        """Takes each record that took effect. `served` is the counter of the home's fold, if it has one."""
        timeline, spread = self._timeline, self._timeline.spread
        if isinstance(record, Gathered):
            packing.load(record.counts, self.current, *served)
            packing.load(record.pending or b"", self.pending)
        elif isinstance(record, Recounted):
            for counter in (self.pending,) if record.is_pending else (self.current, *served):
                packing.load(record.counts, counter)
                counter.forget(timeline.exact_until)
        elif isinstance(record, Enforce):
            self.current.take_over(self.pending, timeline.closed_until)
            self.pending = Counter()
        elif isinstance(record, Cutover):
            self.current.forget(record.exact_until)
            self.pending.forget(record.exact_until)
        if spread.current.since == timeline.position:
            self.current = Counter()
        if spread.pending.since == timeline.position:
            self.pending = Counter()
