"""A log that has lost records may list archives which those records had merged. Their holders have deleted them.

The merged archives are then in `salvage/` or the bucket, so the leader has the listed ones written again from them.
"""

import contextlib
import logging
from collections.abc import Iterable, Sequence
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive.index import index_name
from kestrel.counting.shares import overlap
from kestrel.errors import KestrelError
from kestrel.files.transfer import Urgency
from kestrel.limits import MIB
from kestrel.partition.home import Home
from kestrel.slowpath.carving import Carved, Search, carve, meet
from kestrel.slowpath.host import Host
from kestrel.slowpath.relisting import Relisting
from kestrel.slowpath.unpublished import Unpublished
from kestrel.storage.bucket import Bucket, BucketTrouble
from kestrel.timeline.effects.losses import may_relist
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Rewrite
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

logger = logging.getLogger(__name__)

DUTY = "salvaging archives"
PAUSE_S = 2.0, 300.0
"""A search that finds nothing is repeated after ever longer pauses, since a node with the records may return."""
_TIMEOUT_S, _SLOWEST_BYTES_PER_S = 60.0, MIB // 4


@topic(0x5B8E27D4)
class Carve(Struct, frozen=True):
    """The answer's files have their copies already."""

    search: Search
    replicas: tuple[str, ...]


def install(node: Host) -> None:
    node.network.handle(Carve, partial(_carve, node))


async def _carve(node: Host, request: Carve) -> Carved:
    carved = await node.workers.run("compact", carve, request.search)
    files = await node.files.spread_or_delete(list(carved.files), request.replicas, Urgency.REPAIR)
    return replace(carved, files=tuple(files))


class Salvager:
    """One leadership's, in a log that has accepted a loss."""

    def __init__(self) -> None:
        self._sought: list[FileRef] = []
        self._pause_s = self._due_at = 0.0
        self._in_vain: set[object] = set()

    async def work(self, node: Host, partition: Home) -> bool:
        """A duty."""
        timeline = partition.timeline
        if not timeline.absent:
            return False
        absent = (timeline.files.get(name) for name, each in timeline.absent.items() if not each.found)
        lost = [file for file in absent if file and file.kind == "archive"]
        lost += [each.file for name, each in timeline.absent.items() if each.frozen and may_relist(timeline, [name])]
        if lost == self._sought and node.now().monotonic < self._due_at:
            return False
        self._pause_s = min(2 * self._pause_s, PAUSE_S[1]) if lost == self._sought else PAUSE_S[0]
        self._sought = lost
        try:
            strays = await _strays(node, partition) if lost else []
            return any([await self._replace(node, partition, group, strays) for group in _tangled(lost)])
        finally:
            self._due_at = node.now().monotonic + self._pause_s

    async def _replace(self, node: Host, partition: Home, lost: list[FileRef], strays: list[FileRef]) -> bool:
        """The given-up ones among them are sought too. If that fails, the others are sought without them."""
        if search := _search_for(partition.timeline, lost, strays):
            async with Unpublished(node) as unpublished:
                if await _Replacement(node, partition, search, unpublished).run(self._in_vain):
                    return True
        listed = [file for file in lost if file.name in partition.timeline.files]
        groups = _tangled(listed) if len(listed) < len(lost) else []
        return any([await self._replace(node, partition, group, strays) for group in groups])


async def _strays(node: Host, partition: Home) -> list[FileRef]:
    """The bucket's archives that the log doesn't list. A bucket that fails holds up no search of the disks."""
    replicator = node.files.replicators.get(partition.number)
    with contextlib.suppress(BucketTrouble):
        if replicator and (url := replicator.objects.url):
            sizes = await Bucket(url).sizes(str(partition.number))
            names = [name for name in sizes if name.endswith(".parquet") and name not in partition.timeline.files]
            return [FileRef(name, "archive", sizes[name], b"", 0, 0, 0, bucket=url) for name in names if sizes[name]]
    return []


def _tangled(archives: Iterable[FileRef]) -> list[list[FileRef]]:
    """Groups those whose records can't be told apart. The home's own come last: theirs are what the others leave."""
    groups: list[list[FileRef]] = []
    for file in archives:
        met = [group for group in groups if group[0].share == file.share and any(meet(file, each) for each in group)]
        groups = [group for group in groups if group not in met] + [[file, *(each for group in met for each in group)]]
    return sorted(groups, key=lambda group: group[0].share is None)


def _search_for(timeline: Timeline, lost: list[FileRef], strays: list[FileRef]) -> Search | None:
    """None while another unreadable archive's records could pass for theirs."""

    def is_near(other: FileRef) -> bool:
        return other.kind == "archive" and overlap(other.share, share) and any(meet(other, file) for file in lost)

    share, names = lost[0].share, {file.name for file in lost}
    absent = [each for each in timeline.absent.values() if each.accepted or not each.found]
    rivals = [
        each
        for each in absent
        if each.accepted or (each.file.name in timeline.files and (each.file.share or not share))
        if is_near(each.file) and each.file.name not in names
    ]
    given_up_by = [each.accepted_by for each in rivals if each.file.share == share]
    if not all(given_up_by):
        return None
    names.update(each.file.name for each in absent)
    listed = timeline.select("archive", min(file.start for file in lost), max(file.end for file in lost))
    others = [each for each in listed if is_near(each) and each.name not in names]
    start = timeline.settings.dedup_start(timeline.floor)
    search = Search(lost, others, list(timeline.lost), strays, timeline.settings.salt, start, bool(rivals))
    given_up = [each.file for each in rivals if each.file.share == share]
    return replace(search, merged_after=max(given_up_by, default=0), rivals=given_up)


class _Replacement:
    """One attempt at a group of lost archives. Their absences then end as if copies had been put back."""

    def __init__(self, node: Host, partition: Home, search: Search, unpublished: Unpublished) -> None:
        self._node, self._partition, self._search, self._unpublished = node, partition, search, unpublished

    async def run(self, in_vain: set[object]) -> bool:
        """If no one node has all the records, each adds its own. That is not repeated while their finds stay so."""
        holders = [name for file in self._search.lost for name in file.holders]
        finds = dict[str, Carved]()
        for name in dict.fromkeys(holders + [name for each in self._node.view.routes.values() for name in each.nodes]):
            try:
                finds[name] = await self._ask(name, self._search)
            except KestrelError as error:
                logger.warning("partition %d: %s could not search its salvage: %s", self._partition.number, name, error)
                continue
            if finds[name].files:
                return await self._publish(finds[name].files)
        if self._search.is_covered_by([*finds.values()]):
            search, names = replace(self._search, by_ancestry=True), [name for name in finds if finds[name].inherited]
        else:
            search = replace(self._search, in_part=True)
            names = [name for name, each in finds.items() if 0 < each.rows < search.owed]
            if not search.is_countable or sum(finds[name].rows for name in names) < search.owed:
                return False
        key = frozenset(file.name for file in search.lost), search.by_ancestry, *((n, finds[n].rows) for n in names)
        if key in in_vain:
            return False
        answers = list[Carved]()
        for name in names:
            answers.append(await self._ask(name, search))
            added = [file for each in answers for file in each.files]
            search = replace(search, found=[file for file in added if file.kind == "archive"])
            if search.is_covered_by(answers) if search.by_ancestry else not search.owed:
                return await self._publish(added)
        in_vain.add(key)
        return False

    async def _ask(self, name: str, search: Search) -> Carved:
        route = self._partition.replica.route
        timeout_s = _TIMEOUT_S + sum(file.size for file in search.lost) / _SLOWEST_BYTES_PER_S
        carved = await self._node.network.call(name, Carve(search, route.nodes), Carved, timeout_s, bulk=True)
        self._unpublished.add(carved.files, route)
        return carved

    async def _publish(self, added: Sequence[FileRef]) -> bool:
        timeline, names = self._partition.timeline, [file.name for file in self._search.lost]
        given_up = [name for name in names if name in timeline.absent and timeline.absent[name].frozen]
        removed = tuple(each for name in names if name not in given_up for each in (name, index_name(name)))
        relisting = Relisting(self._node, self._partition, self._unpublished)
        if given_up:
            return await relisting.publish_archives(given_up, added, removed)
        return await relisting.publish(Rewrite(removed, ()), added)
