"""In which minutes a replay changes each listed campaign, so that its notice is quoted only there. For a worker."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from kestrel.archive.comparable import WIDTH, read_comparable
from kestrel.archive.series import Sum, key_range, run_starts, split_key
from kestrel.counting.epoch import Schedule
from kestrel.settings import DAY_MINUTES
from kestrel.slowpath.comparing import Shown, served_and_staged
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, joined
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Restatement

MINUTE_ROWS = 2_000_000
"""Past this many counts by the minute, days are compared instead, so that the switch isn't put off."""
RANGES = 20_000
"""Kept for one replay in one partition. A campaign that has more than its share gets one that covers them."""
_WEIGHTS = np.array([[xxh3_64_intdigest(b"", seed) | 1 for seed in range(WIDTH)]], np.uint64).view(np.int64)
"""Only whether a row changes matters here, so one checksum stands for its values, in a third of the memory."""


def with_minutes(
    store: FileStore,
    restated: Restatement,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    number: int,
    start: int,
    end: int,
    frozen: Sequence[Range] = (),
) -> Restatement:
    """Adds the minutes in which these blocks' served and staged counts differ."""
    keys = sorted(key_range(name, campaign)[0] for name, listed in restated.campaigns.items() for campaign in listed)
    shown = served_and_staged(blocks, schedule, number, start, end, frozen) if keys else []
    rough = restated.rough
    if (found := _differing(store, shown, keys, 1)) is None:
        found, rough = _differing(store, shown, keys, DAY_MINUTES) or {}, True
    minutes = {name: dict(own) for name, own in restated.minutes.items()}
    for key in keys:
        name, campaign = split_key(key)
        own = minutes.setdefault(name, {})
        ranges = joined([*own.get(campaign, ()), *found.get(key, ())])
        if len(ranges) > RANGES // len(keys):
            ranges, rough = [(ranges[0][0], ranges[-1][1])], True
        own[campaign] = tuple(ranges)
    return replace(restated, minutes=minutes, rough=rough)


def _differing(store: FileStore, shown: list[Shown], keys: list[bytes], step: int) -> dict[bytes, list[Range]] | None:
    total, room = Sum(np.add), MINUTE_ROWS
    for side, block, (low, high) in shown:
        low, high = max(low, block.start), min(high, block.end)
        starts = np.arange(low - low % step, high, step)
        edges = np.append(starts, high).clip(low)
        for rows in read_comparable(store.need([block])[0], block, edges, keys):
            if (room := room - len(rows)) < 0 and step == 1:
                return None
            values = _WEIGHTS @ rows.values * (1 if side else -1)
            total.add(dataclasses.replace(rows, minute=starts.take(rows.minute), values=values))
    if (sums := total.result()) is None or not len(sums := sums.take(np.flatnonzero(sums.values.any(axis=0)))):
        return {}
    by_key = np.split(sums.minute, run_starts(sums.key)[1:])
    return {key: [(at, at + step) for at in own.tolist()] for key, own in zip(sums.keys, by_key, strict=True)}
