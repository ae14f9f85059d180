"""A leader that has handed over may stay the writer, or lead again within seconds. So its worker keeps the fold.

A new fold would read up to a minute of the archive, while the steps of all the partition's shards wait.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from weakref import WeakKeyDictionary

from kestrel.log.route import Loss
from kestrel.partition.shard import Shard
from kestrel.slowpath.host import Host
from kestrel.slowpath.step import forget_partition, set_aside

KEPT_S = 45.0

_led_after = WeakKeyDictionary[Shard, Loss | None]()
"""The last loss that each replica knew of when it led. After another, its fold may have events that the log has not."""
_timers = WeakKeyDictionary[Shard, asyncio.TimerHandle]()


@contextmanager
def keeping_fold(node: Host, shard: Shard) -> Iterator[None]:
    """For as long as the replica leads."""
    if not _has_led_since_loss(shard):
        node.workers.notify("step", forget_partition, shard.number)
    node.workers.notify("step", set_aside, shard.number)  # It may have written parts since it last led.
    _led_after[shard] = shard.replica.route.loss
    try:
        yield
    finally:
        node.workers.notify("step", set_aside, shard.number)
        _keep(node, shard)


def go_on_keeping(node: Host, shard: Shard) -> bool:
    """For a former leader that is asked to use its fold. Returns whether it still has one that it may use."""
    if may_use := shard in _timers and _has_led_since_loss(shard):
        _keep(node, shard)
    return may_use


def _has_led_since_loss(shard: Shard) -> bool:
    return shard in _led_after and _led_after[shard] == shard.replica.route.loss


def _keep(node: Host, shard: Shard) -> None:
    """The time counts from now."""
    number = shard.number

    def forget_unless_leading() -> None:
        _timers.pop(shard, None)
        if not ((present := node.replication.partitions.get(number)) and present.leading):
            node.workers.notify("step", forget_partition, number)

    if earlier := _timers.get(shard):
        earlier.cancel()
    is_open = node.replication.partitions.get(number) is shard
    _timers[shard] = asyncio.get_running_loop().call_later(KEPT_S * is_open, forget_unless_leading)
