"""Finds copies that an operator has begun to put back. Nothing tells one that has paused from one that was given up."""

import asyncio
import contextlib
import os
from collections.abc import Iterable
from functools import partial
from itertools import chain
from pathlib import Path

from msgspec import Struct

from kestrel.errors import Conflict, Unconfirmed, Unreachable
from kestrel.net.rpc import Network
from kestrel.storage.copies import PARTIAL, Copies
from kestrel.storage.store import FileStore, UnreadableFile, look_up
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

_ASK_S = 5.0


@topic(0x4C1B93D7)
class AskUnfinished(Struct, frozen=True):
    """Answered with their sizes, by path."""

    ref: FileRef


def install(network: Network, copies: Copies) -> None:
    network.handle(AskUnfinished, lambda request: copies.run(_find, copies.store, request.ref))


async def describe(network: Network, nodes: Iterable[str], ref: FileRef) -> str:
    """Empty if none of those that run has any. Raises `Conflict` if one is frozen."""
    answers = await asyncio.gather(*map(partial(_ask, network, ref), sorted(nodes)))
    return "; ".join(each for answer in answers for each in answer)


async def _ask(network: Network, ref: FileRef, node: str) -> list[str]:
    for _ in range(2):
        try:
            sizes = await network.call(node, AskUnfinished(ref), dict[str, int], _ASK_S)
        except Unreachable:
            if await network.is_frozen(node):
                continue
            return []
        except Unconfirmed:
            continue
        return [f"{node} has {size:,} of its {ref.size:,} bytes in {path}" for path, size in sizes.items()]
    raise Conflict(f"{ref.name} may not be lost: node {node} is connected, but does not answer. Mend or stop that node")


def _find(store: FileStore, ref: FileRef) -> dict[str, int]:
    """Blocks. Tools copy to another folder, or under a longer name, which rsync also hides."""
    path, sizes = store.path(ref.name), {}
    alike = set[Path]()
    for folder, inner, names in chain(os.walk(store.root.parent), os.walk(path.parent)):
        alike.update(Path(folder, name) for name in names if path.name in name)
        if Path(folder) == store.root:  # The other partitions' folders would take long.
            inner[:] = [name for name in inner if not name.isdigit()]
    for each in sorted(alike - {path.with_name(path.name + PARTIAL)}):
        with contextlib.suppress(UnreadableFile, PermissionError):  # A fetch reports that.
            if (found := look_up(each, ref.name)) and (found.st_size < ref.size or each.name.startswith(".")):
                sizes[str(each)] = found.st_size
    return sizes
