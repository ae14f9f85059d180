"""What a log's leader knows of a resize. Nothing in it has to outlast the leadership."""

import math
from dataclasses import dataclass, field

WARM_FOR_S = 2.0
"""A planned stripe that has not caught up within this time may have lost its leader."""


@dataclass
class Resizing:
    caught_up_at: dict[int, float] = field(default_factory=dict)
    """When each planned stripe's leader last had nearly all ids of its share."""
    cuts: list[int] = field(default_factory=list)
    """The positions at which the unarchived events are cut into pieces, the same for all new stripes."""
    cut_at: float = -math.inf
    unspread_until: float = 0.0
    """An epoch that can't be counted on stripes is waiting, and none are wanted before this moment."""

    def is_warm(self, planned: tuple[int, ...], now: float) -> bool:
        return all(now < self.caught_up_at.get(each, -math.inf) + WARM_FOR_S for each in planned)
