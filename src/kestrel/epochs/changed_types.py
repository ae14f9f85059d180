"""What a replay does to each advertiser's added types and sums, as rows that add up. For a worker."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from kestrel.archive.block import campaign_spaces, read_space
from kestrel.archive.series import ALL_KEYS, Sum, split_key
from kestrel.counting.epoch import Schedule
from kestrel.counting.spaces import COUNT_NAMES, Space
from kestrel.slowpath.replay import served_and_staged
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
    totals: dict[Space, Sum] = {}
    for side, block, minutes in served_and_staged(blocks, schedule, number, start, end, frozen):
        (path,) = store.need([block])
        for space in campaign_spaces(path)[1:]:
            for rows in read_space(path, block, np.array(minutes), ALL_KEYS, space):
                values = np.pad(rows.values, ((_WIDTH, 0) if side else (0, _WIDTH), (0, 0)))
                totals.setdefault(space, Sum(np.add)).add(dataclasses.replace(rows, values=values))
    types = {name: {campaign: dict(each) for campaign, each in own.items()} for name, own in restated.types.items()}
    for space, total in totals.items():
        if (summed := total.result()) is None:
            continue
        part = f"{space.type}/{space.part}"
        for (advertiser, campaign), values in zip(map(split_key, summed.keys), summed.values.T.tolist(), strict=True):
            for name in ("", campaign) if campaign in restated.campaigns.get(advertiser, ()) else ("",):
                own = types.setdefault(advertiser, {}).setdefault(name, {})
                own[part] = tuple(map(sum, zip(own.get(part, [0] * 2 * _WIDTH), values, strict=True)))
    return replace(restated, types=types)
