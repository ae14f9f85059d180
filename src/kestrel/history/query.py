"""What readers ask of a partition's history: exact counts, raw records and recounts."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from kestrel import limits
from kestrel.counting.definition import Counts
from kestrel.counting.epoch import Schedule
from kestrel.errors import Invalid
from kestrel.history.block import add_range
from kestrel.history.epochs import governed
from kestrel.history.raw import LogPage, read_log, recount
from kestrel.history.series import key_range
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
    if len(edges) < 2:
        return []
    shown = {epoch.number: governed(schedule, epoch.number, edges[0], edges[-1]) for _, epoch in schedule}
    blocks = [block for block in blocks if block.overlaps(*shown.get(block.epoch, (0, 0)))]
    bounds = {epoch: np.array(edges, np.int64).clip(*shown[epoch]) for epoch in {block.epoch for block in blocks}}
    counts: list[dict[str, Counts]] = [{} for _ in edges[1:]]
    marks: list[dict[str, tuple[int, int]]] = [{} for _ in edges[1:]]
    room, counted, marked = limits.ROWS_IN_ANSWER, key_range(advertiser, campaign), key_range(advertiser)
    for block, path in zip(blocks, shelf.need(blocks), strict=True):
        for added in add_range(path, block, "counts", bounds[block.epoch], counted, counts):
            if (room := room - added) < 0:
                raise Invalid(
                    f"the answer would hold more than {limits.ROWS_IN_ANSWER:,} counts of a campaign in a window;"
                    " ask for one campaign, a shorter range or a longer step"
                )
        sum(add_range(path, block, "marks", bounds[block.epoch], marked, marks))
    return [
        Bucket(campaigns, *mark[""]) if mark else Bucket(campaigns)
        for campaigns, mark in zip(counts, marks, strict=True)
    ]
