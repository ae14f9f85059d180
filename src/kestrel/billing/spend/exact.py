"""Reads a block as entries, cut wherever an advertiser's day or prices change."""

from collections.abc import Iterator, Mapping
from pathlib import Path

import numpy as np

from kestrel.archive.block import ROLL_UPS, campaign_spaces, read_space
from kestrel.archive.series import ALL_KEYS, key_range
from kestrel.billing.spend.campaigns import Campaigns, Entries
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef


def read_block(
    path: Path, block: FileRef, minutes: Range, cuts: Mapping[int, list[str]], campaigns: Campaigns
) -> Entries:
    """`cuts` names the advertisers whose day or prices change at each minute.

    Days begin on a multiple of the finest roll-up, so one pass serves all zones. An advertiser with a cut at any
    other minute is read by itself, since all advertisers' single minutes would be fifteen times as many rows.
    """
    inner = [cut for cut in cuts if minutes[0] < cut < minutes[1]]
    shared = [*minutes, *(cut for cut in inner if cut % ROLL_UPS[0] == 0)]
    own: dict[str, list[int]] = {}
    for cut in inner:
        for advertiser in cuts[cut] if cut % ROLL_UPS[0] else ():
            own.setdefault(advertiser, list(shared)).append(cut)

    def read(edges: list[int], keys: tuple[bytes, bytes]) -> Iterator[Entries]:
        bounds = np.sort(edges)
        for space in campaign_spaces(path):
            for batch in read_space(path, block, bounds, keys, space):
                rows = batch.collapse(np.add)
                yield campaigns.entries(space, rows.keys, rows.key, bounds.take(rows.minute), rows.values)

    entries = Entries.joined(read(shared, ALL_KEYS))
    campaigns.extend()
    entries = entries.where(~np.isin(campaigns.owner.take(entries.campaign), [*map(campaigns.advertiser, own)]))
    return Entries.joined([entries, *(each for name, edges in own.items() for each in read(edges, key_range(name)))])
