"""Events as the cluster will read them, from its own decoder."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.errors import Invalid


class Decoded(NamedTuple):
    columns: Columns
    """Of the valid events."""
    indexes: NDArray[np.int64]
    """Their places among all the events."""
    reasons: dict[int, str]
    """By place, why the cluster will reject the others."""

    def without(self, places: Collection[int]) -> Columns:
        return self.columns.take(~np.isin(self.indexes, [*places])) if places else self.columns


def decode(text: memoryview, offsets: NDArray[np.int32], added_types: Sequence[str] = ()) -> Decoded:
    """Each event is the line of `text` between two offsets. There may be more than one request could hold."""
    router, reasons, places = Router(1, lambda: added_types), dict[int, str](), np.arange(len(offsets) - 1)
    for first in range(0, len(places), limits.EVENTS_IN_BODY):
        end = min(first + limits.EVENTS_IN_BODY, len(places))
        try:
            reasons |= {first + at: why for at, why in router.add(text[offsets[first] : offsets[end]], array=False)[1]}
        except Invalid as error:
            reasons |= dict.fromkeys(range(first, end), str(error))
            places[first:end] = -1
    columns, ordinals = router.drain_columns()
    return Decoded(columns, places[places >= 0][ordinals], reasons)
