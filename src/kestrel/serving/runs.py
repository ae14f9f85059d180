"""Labels many windows at once. Neighbours mostly differ only in their times. Pure."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import chain, pairwise

from kestrel.serving.render import Label
from kestrel.serving.windows import labels_of
from kestrel.timeline.timeline import Timeline


def label_cuts(timeline: Timeline) -> list[int]:
    """The minutes at which more of a label than its times may change, in order."""
    return sorted(
        [
            timeline.exact_until,
            *(closing.until for closing in timeline.closings),
            *(span.start for span in timeline.spans),
            *(first for first, _ in timeline.schedule),
            *chain(*timeline.incomplete, *timeline.gaps),
        ]
    )


def shared_labels(timeline: Timeline, edges: Sequence[int], rollup: bool) -> list[Label]:
    """As `labels_of`, but each run of alike windows has the label, and so the times, of its first."""
    firsts = {0, len(edges) - 1}
    for cut in label_cuts(timeline):
        if edges[0] < cut < edges[-1]:
            firsts |= {bisect_right(edges, cut) - 1, bisect_left(edges, cut)}
    labels = []
    for first, end in pairwise(sorted(firsts)):
        labels += labels_of(timeline, edges[first : first + 2], rollup) * (end - first)
    return labels
