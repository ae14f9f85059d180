"""What readers ask of a partition's history: exact counts, raw records and recounts."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from kestrel import limits
from kestrel.counting.definition import Counts
from kestrel.counting.epoch import Schedule
from kestrel.errors import Invalid
from kestrel.history.block import COMBINE, read_range
from kestrel.history.epochs import governed
from kestrel.history.raw import LogPage, read_log, recount
from kestrel.history.series import Sum, key_range, split_key
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

__all__ = ["Bucket", "LogPage", "read_counts", "read_log", "recount"]


class Bucket(Struct, array_like=True):
    campaigns: dict[str, Counts] = {}
    version: int = 0
    through: int = 0
    """Of the advertiser's newest amendment in these minutes, whichever campaign it changed. Zeros if there is none."""


def read_counts(
    shelf: Shelf,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    advertiser: str,
    campaign: str | None,
    edges: Sequence[int],
) -> list[Bucket]:
    """One bucket for each [edges[i], edges[i + 1]). The edges ascend, and lie within [floor, exact_until]."""
    buckets = [Bucket() for _ in edges[1:]]
    if not buckets:
        return buckets
    shown = {epoch.number: governed(schedule, epoch.number, edges[0], edges[-1]) for _, epoch in schedule}
    bounds = {number: np.clip(edges, *minutes) for number, minutes in shown.items()}
    blocks = [block for block in blocks if block.overlaps(*shown.get(block.epoch, (0, 0)))]
    counts, marks = Sum(COMBINE["counts"], limits.ROWS_IN_ANSWER), Sum(COMBINE["marks"])
    try:
        for block, path in zip(blocks, shelf.need(blocks), strict=True):
            for rows in read_range(path, block, "counts", bounds[block.epoch], *key_range(advertiser, campaign)):
                counts.add(rows)
            for rows in read_range(path, block, "marks", bounds[block.epoch], *key_range(advertiser)):
                marks.add(rows)
        total = counts.result()
    except OverflowError:
        raise Invalid(
            f"the answer would hold more than {limits.ROWS_IN_ANSWER:,} counts of a campaign in a window;"
            " ask for one campaign, a shorter range or a longer step"
        ) from None
    if total:
        names = [split_key(key)[1] for key in total.keys]
        values = zip(*total.values.tolist(), strict=True)
        for key, index, four in zip(total.key.tolist(), total.minute.tolist(), values, strict=True):
            buckets[index].campaigns[names[key]] = four
    if total := marks.result():
        for index, version, through in zip(total.minute.tolist(), *total.values.tolist(), strict=True):
            buckets[index].version, buckets[index].through = version, through
    return buckets
