"""What a staged epoch would change, campaign by campaign."""

from collections import defaultdict
from operator import sub
from typing import Any

from kestrel.slowpath.comparing import compare


def preview(store: Any, blocks: Any, schedule: Any, number: int, start: int, end: int, frozen: Any = ()) -> dict:
    """What it would add to the four counts in the exact minutes [start, end), for the campaigns that change in any."""
    changes = defaultdict(dict)
    for advertiser, campaign, before, after, has_changed in compare(
        store, blocks, schedule, number, start, end, frozen
    ):
        if has_changed:
            changes[advertiser][campaign] = tuple(map(sub, after[:4], before[:4]))
    return dict(changes)
