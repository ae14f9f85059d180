"""Events as the cluster will read them, from its own decoder."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.errors import Invalid


@dataclass
class Decoded:
    columns: Columns
    """Of the valid events."""
    indexes: NDArray[np.int64]
    """Their places among all the events."""
    reasons: dict[int, str]
    """By place, why the cluster will reject the others."""
    _texts: dict[str, pa.Array] = field(default_factory=dict, init=False)

    def text(self, name: str) -> pa.Array:
        if name not in self._texts:
            self._texts[name] = self.columns.to_arrow((name,))[name].chunk(0)
        return self._texts[name]

    def without(self, places: Collection[int]) -> "Decoded":
        keep = ~np.isin(self.indexes, [*places])
        return Decoded(self.columns.take(keep), self.indexes[keep], self.reasons) if places else self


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
