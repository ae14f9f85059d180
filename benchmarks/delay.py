"""A link with a delay, for kernels without netem: `python -m benchmarks.delay DEVICE DEVICE MILLISECONDS`.

It makes two TUN devices, and passes each one's packets to the other. Give them a large MTU, since each packet costs.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

MTU = 60_000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def carry(one: int, other: int, delay_s: float) -> None:
    opposite = {one: other, other: one}
    under_way: deque[tuple[float, int, bytes]] = deque()
    while True:
        timeout = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        for source in select.select(opposite, (), (), timeout)[0]:
            under_way.append((time.monotonic() + delay_s, opposite[source], os.read(source, MTU)))
        while under_way and under_way[0][0] <= time.monotonic():
            with suppress(OSError):  # The device is not up yet.
                os.write(*under_way.popleft()[1:])


if __name__ == "__main__":
    carry(device(sys.argv[1]), device(sys.argv[2]), float(sys.argv[3]) / 1000)
