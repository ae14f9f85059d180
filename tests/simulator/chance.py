"""Makes the product's own random draws follow a simulation's seed."""

import contextlib
import random
from unittest.mock import patch


@contextlib.contextmanager
def seeded(seed):
    """`secrets` draws from `random._urandom`. A salt decides which stripe gets an event."""
    state, entropy = random.getstate(), random.Random(f"entropy {seed}").randbytes
    random.seed(seed)
    try:
        with patch("os.urandom", entropy), patch("random._urandom", entropy):
            yield
    finally:
        random.setstate(state)
