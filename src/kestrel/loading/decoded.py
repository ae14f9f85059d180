"""Events as the cluster will read them, from its own decoder."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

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


def decode(ndjson: memoryview, count: int) -> Decoded:
    router = Router(1)
    try:
        reasons = dict(router.add(ndjson, array=False)[1])
    except Invalid as error:
        reasons = dict.fromkeys(range(count), str(error))
    columns, ordinals = router.drain_columns()
    return Decoded(columns, ordinals.astype(np.int64), reasons)
