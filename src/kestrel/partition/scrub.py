"""Rereads the oldest part of each log. Most entries are archived within a minute, but a stuck partition's are not."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from kestrel.errors import Damaged
from kestrel.limits import MIB
from kestrel.partition.host import Host
from kestrel.partition.shard import Shard
from kestrel.storage.wal import read_located

REST_S = 10.0
BYTES_IN_TURN = 4 * MIB


class Stretch(NamedTuple):
    partition: Shard
    run: int
    after: int
    through: int


def stretches(partition: Shard, after: int = 0) -> Iterator[Stretch]:
    log = partition.log
    while (after := max(after, log.base)) < log.last:
        yield (stretch := Stretch(partition, log.run, after, log.boundary(after, BYTES_IN_TURN)))
        after = stretch.through


async def is_sound(node: Host, stretch: Stretch) -> bool:
    """A replica that finds damage fetches its log again. What has left the log meanwhile counts as sound."""
    partition, run, after, through = stretch
    log = partition.log
    if run != log.run or (after := max(after, log.base)) >= through:
        return True
    located = log.locate(after, through)
    try:
        await asyncio.to_thread(deque, read_located(located), 0)
    except Damaged as error:
        if run == log.run and log.base <= after:
            node.replication.rejoin(partition, error)
        return False
    await node.pacer.spend(located.size, True)
    return True


async def scrub_logs(node: Host) -> None:
    reached: dict[int, tuple[int, int]] = {}
    while True:
        await asyncio.sleep(REST_S)
        for number, partition in list(node.partitions.items()):
            run, after = reached.get(number, (0, 0))
            is_under_way = run == partition.log.run and after < partition.log.last
            if stretch := next(stretches(partition, after if is_under_way else 0), None):
                reached[number] = stretch.run, stretch.through
                await is_sound(node, stretch)
