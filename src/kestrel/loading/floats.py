"""Single-precision numbers, which Avro and Protobuf call `float`."""

from functools import lru_cache

import numpy as np


@lru_cache(4096)
def as_written(value: float) -> float:
    """The shortest decimal with the same 32 bits. A price of 0.1 would otherwise be summed as 0.100000001."""
    return float(str(np.float32(value)))
