"""What a replay does to each advertiser's added types and sums, as rows that add up. For a worker."""

from collections.abc import Sequence
from operator import add

import numpy as np
from msgspec.structs import replace

from kestrel.archive.series import split_key
from kestrel.counting.epoch import Schedule
from kestrel.counting.spaces import COUNT_NAMES
from kestrel.slowpath.comparing import served_and_staged, totals_by_campaign
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Restatement

_WIDTH = len(COUNT_NAMES)


def with_types(
    store: FileStore,
    restated: Restatement,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    number: int,
    start: int,
    end: int,
    frozen: Sequence[Range] = (),
) -> Restatement:
    """Adds these blocks' rows to the total of every advertiser, and to the listed campaigns."""
    types = {name: {campaign: dict(each) for campaign, each in own.items()} for name, own in restated.types.items()}
    shown = served_and_staged(blocks, schedule, number, start, end, frozen)
    totals = (each for sides in totals_by_campaign(store, shown, basic=False) for each in enumerate(sides))
    for side, space, rows in ((side, *each) for side, total in totals for each in total.by_space()):
        part, padded = f"{space.type}/{space.part}", np.pad(rows.values, ((_WIDTH, 0) if side else (0, _WIDTH), (0, 0)))
        for (advertiser, campaign), values in zip(map(split_key, rows.keys), padded.T.tolist(), strict=True):
            for name in ("", campaign) if campaign in restated.campaigns.get(advertiser, ()) else ("",):
                own = types.setdefault(advertiser, {}).setdefault(name, {})
                own[part] = tuple(map(add, own.get(part, [0] * 2 * _WIDTH), values))
    return replace(restated, types=types)
