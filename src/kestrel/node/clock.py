"""The node's clocks, read together for the protocol."""

import time

from kestrel.log.timing import Now


def now() -> Now:
    return Now(time.monotonic(), time.time_ns() // 1_000_000)
