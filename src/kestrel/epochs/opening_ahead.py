"""Opens plugins in the worker that tries live events before any event needs them, since a hook may take seconds."""

import asyncio
import contextlib
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import islice, starmap

import msgspec

from kestrel.cluster.view import ClusterView
from kestrel.counting.definition import supports_all
from kestrel.counting.epoch import IDENTITY, Epoch, Rules
from kestrel.counting.opening import StillOpening, open_plugins
from kestrel.counting.sandbox import Sandbox
from kestrel.counting.screening import check_rules
from kestrel.epochs import orders
from kestrel.epochs.host import Host
from kestrel.errors import KestrelError, Unavailable
from kestrel.times import until_tick

DUTY = "opening plugins"
LOOK_EVERY_S = 0.5


async def keep_open(node: Host) -> None:
    """On every replica, so that a takeover finds them open."""
    while True:
        await asyncio.sleep(until_tick(LOOK_EVERY_S))
        await open_ahead(node)


async def open_ahead(node: Host, *coming: Epoch) -> None:
    """It reports no failure. The trial of events meets that too, and deals with it."""
    epochs = [*coming, *(_newest(node.view) if node.partitions else ())]
    for timeline in (partition.timeline for partition in node.partitions.values()):
        epochs += [timeline.in_force, *(each.epoch for each in (timeline.pending, timeline.replay) if each)]
    if plugins := frozenset(_plugins_of(epochs)):
        with contextlib.suppress(KestrelError):
            await node.workers.set_up("rules", open_all, plugins)


def _newest(view: ClusterView) -> list[Epoch]:
    """The epoch that live events are to have. A stripe's log doesn't say."""
    end = 2
    while orders.key_of(end) in view.documents:
        end *= 2
    last = bisect_left(range(end), True, 2, key=lambda number: orders.key_of(number) not in view.documents) - 1
    found = filter(None, (orders.known(view, number) for number in range(last, 1, -1)))
    return [*islice((each.epoch for each in found if each.activated and not (each.cancelled or each.history_only)), 1)]


def _plugins_of(epochs: Iterable[Epoch]) -> Iterator[bytes]:
    """Epochs with nothing but their plugins, as JSON. Those that this node lacks are left out."""
    pieces = (piece for epoch in epochs if epoch.needs_screening() for _, piece in epoch.pieces())
    bare = (Epoch(0, Rules(custom=piece.rules.custom), piece.definition) for piece in pieces)
    for text, epoch in {msgspec.json.encode(each): each for each in bare if each.needs_screening()}.items():
        try:
            if supports_all([epoch]):
                yield text
        except Unavailable as error:
            if isinstance(error, StillOpening):
                yield text


def open_all(_: object, plugins: frozenset[bytes]) -> frozenset[bytes]:
    """A worker's job. Returns those that have opened."""
    epochs, opened = {text: msgspec.json.decode(text, type=Epoch) for text in plugins}, set()
    if any(epoch.plugin for epoch in epochs.values()):  # Each new set of rules under a definition gets a new child.
        for epoch in epochs.values():
            with contextlib.suppress(KestrelError):
                if _Probe().may_inherit(epoch):
                    open_plugins(epoch, wait=True)
    for text, epoch in epochs.items():
        with contextlib.suppress(KestrelError):
            check_rules(epoch)
            opened.add(text)
    return frozenset(opened)


class _Probe(Sandbox):
    def may_inherit(self, epoch: Epoch) -> bool:
        """Whether its hooks keep their limits, and start no thread, which a fork would lack."""
        plugins = ({epoch.plugin + IDENTITY: epoch.definition} if epoch.plugin else {}) | epoch.rules.custom
        try:
            return not any(trial.fault or trial.threaded for trial in starmap(self.open, plugins.items()))
        finally:
            self._end_child()
