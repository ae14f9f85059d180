"""A replay task has each stripe's archives counted on a node that holds them, since counts are far smaller.

A minute of a busy partition is gigabytes on dozens of machines. See `journal/growth-on-many-machines.md`.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from msgspec import Struct

from kestrel.counting.definition import supports_all
from kestrel.counting.epoch import Epoch
from kestrel.counting.identities import own_ranges
from kestrel.counting.shares import Share, overlap
from kestrel.epochs.host import Host
from kestrel.errors import KestrelError, Unavailable
from kestrel.files.nearness import in_bucket, nearest
from kestrel.limits import MIB
from kestrel.settings import Settings
from kestrel.slowpath.parts import all_of
from kestrel.slowpath.replay import ShareCounts, count_share
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

WORTHWHILE_BYTES = 4 * MIB
"""A share with less is simply copied."""
TIMEOUT_S = 40.0


@topic(0x6E0B52A9)
class CountShare(Struct, frozen=True):
    settings: Settings
    files: list[FileRef]
    epoch: Epoch
    scope: tuple[int, int, int, int]
    """The positions (after, through] and the minutes [start, end)."""
    explain: bool
    share: Share
    is_awaited: bool
    """A closing waits for it, so it must not pause."""


def install(node: Host) -> None:
    node.network.handle(CountShare, partial(_count, node), stoppable=True)


async def count_at_holders(
    node: Host,
    settings: Settings,
    files: Sequence[FileRef],
    epoch: Epoch,
    scope: tuple[int, int, int, int],
    explain: bool,
    is_awaited: bool,
) -> list[ShareCounts]:
    """The shares that are left out are for the task itself to read. It also meets and reports any lasting error."""
    after, through, start, end = scope
    # Giving up a custom rule exempts the records of all shares, and an identity may join any two ids.
    if epoch.needs_screening() or own_ranges([(0, epoch)], start, end):
        return []
    read: dict[Share, list[FileRef]] = defaultdict(list)
    for file in files:
        if file.share and file.overlaps(start, end) and after < file.last and file.first <= through:
            read[file.share].append(file)

    async def count(share: Share) -> ShareCounts | None:
        near = [file for file in files if overlap(file.share, share)]
        request, helpers = CountShare(settings, near, epoch, scope, explain, share, is_awaited), node.pacer.helpers
        # Of equally busy holders, the last is the stripe's replica with the least live work.
        for holder in sorted(nearest(read[share], ()), key=lambda name: -helpers[name])[::-1]:
            node.pacer.helpers[holder] += 1
            try:
                return await node.network.call(holder, request, ShareCounts, TIMEOUT_S, bulk=True)
            except KestrelError:
                continue
            finally:
                node.pacer.helpers[holder] -= 1
        return None

    large = (share for share, own in read.items() if sum(file.size for file in own) >= WORTHWHILE_BYTES)
    return [each for each in await all_of(count(share) for share in large if not in_bucket(read[share])) if each]


async def _count(node: Host, request: CountShare) -> ShareCounts:
    if not supports_all([request.epoch]):
        raise Unavailable(f"{node.name} lacks the counting definition of epoch {request.epoch.number}")
    job = request.settings, request.files, request.epoch, *request.scope, request.explain, request.share
    return await node.workers.run("closing" if request.is_awaited else "replay", count_share, *job)
