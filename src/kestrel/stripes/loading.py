"""Gives a log the ids that earlier logs saved. See `journal/warming-stripes.md`.

Where no run has them, one node reads each piece of an archive or a log, and sends each log the keys of its share.
The few nodes that hold the archives are overloaded already, so the new logs' nodes take pieces too.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Container, Iterator, Sequence
from functools import partial
from itertools import takewhile

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from kestrel.archive.keys import Division, Gap, Loaded, divide, remember
from kestrel.archive.refold import inherit_runs
from kestrel.cluster import layouts
from kestrel.counting.fold import Fold
from kestrel.errors import KestrelError, Overloaded, Unavailable, Unconfirmed, Unreachable
from kestrel.fastpath.state import STEP_BYTES
from kestrel.slowpath.parts import all_of
from kestrel.stripes.host import Host
from kestrel.stripes.reporting import entries_of_events
from kestrel.stripes.tails import Piece, Tail, TailDivision, bounds, divide_located, divide_tail
from kestrel.timeline.files import FileRef
from kestrel.timeline.stripes import Lineage
from kestrel.times import until_tick
from kestrel.topics import topic

PIECE_ROWS = 2**18
AT_ONCE, TAILS_AT_ONCE = 32, 12
"""Pieces that a log asks for. All logs ask in the same order, so few have to be kept."""
HELPED_ROWS = PIECE_ROWS // 2
"""A smaller archive is left to its holders. Another node would spend longer on asking for its parts."""
KEPT_PIECES, KEPT_S = 96, 5.0
LAST_PIECES, MOST_ASKED = 3, 4
ANSWER_S, TAIL_ANSWER_S = 5.0, 1.0
BUSY_S = 0.25
"""A node declines a piece that it would take this long to get to. Otherwise the slowest holder would set the pace."""

Work = Callable[[Callable[[], bool]], None]
"""For a thread. It must often ask whether to go on."""


@topic(0x3F8A51C7)
class AskKeys(Struct, frozen=True):
    division: Division
    share: int
    insists: bool = False
    """All holders have declined."""


@topic(0x8E27B4D9)
class AskTailKeys(Struct, frozen=True):
    division: TailDivision
    share: int
    is_last: bool
    """Impressions may be waiting for it. A backlog goes to a worker instead, which may first have to start."""
    insists: bool = False


class Divider:
    """One for each node. All who ask for a piece share one division."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._kept: dict[Division | TailDivision, asyncio.Task[list[bytes] | KestrelError]] = {}
        self._declined: set[Division | TailDivision] = set()
        """All who ask must get the same answer, or two holders would do the work."""
        self._unfinished, self._piece_s, self._finished_at = 0, BUSY_S / 4, -math.inf
        node.network.handle(AskKeys, self._from_archive)
        node.network.handle(AskTailKeys, self._from_log)

    async def _from_archive(self, request: AskKeys) -> bytes:
        job = request.division
        key = replace(job, file=replace(job.file, holders=()))
        return (await self._once(key, partial(self._node.workers.run, "ids", divide, job), request.insists))[
            request.share
        ]

    async def _from_log(self, request: AskTailKeys) -> bytes:
        node, job = self._node, request.division

        async def work() -> list[bytes]:
            if (partition := node.replication.partitions.get(job.tail.log)) is None:
                raise Unavailable(f"it has no replica of log {job.tail.log}")
            ends = bounds(partition, job.tail)
            if request.is_last:
                return divide_tail(job, entries_of_events(partition, *ends))
            return await node.workers.run("ids", divide_located, job, partition.log.locate(*ends))

        return (await self._once(job, work, request.insists or request.is_last))[request.share]

    async def _once(
        self, key: Division | TailDivision, work: Callable[[], Awaitable[list[bytes]]], insists: bool
    ) -> list[bytes]:
        loop = asyncio.get_running_loop()

        async def outcome_of_work() -> list[bytes] | KestrelError:
            began = loop.time()
            try:
                keys = await work()
            except Exception as error:  # The asker turns to another node, and in the end meets the cause itself.
                self._kept.pop(key, None)
                return Unavailable(f"{self._node.name} can't read those ids: {error}")
            finally:
                self._piece_s = (self._piece_s + loop.time() - max(began, self._finished_at)) / 2
                self._unfinished, self._finished_at = self._unfinished - 1, loop.time()
            loop.call_later(KEPT_S, self._kept.pop, key, None)
            return keys

        if (task := self._kept.get(key)) is None:
            if not insists and (key in self._declined or self._unfinished * self._piece_s > BUSY_S):
                self._declined.add(key)
                loop.call_later(KEPT_S, self._declined.discard, key)
                raise Overloaded(f"{self._node.name} is busy with other pieces")
            self._unfinished += 1
            task = self._kept[key] = self._node.spawn(outcome_of_work())
            if len(self._kept) > KEPT_PIECES:
                del self._kept[next(iter(self._kept))]
        if isinstance(outcome := await asyncio.shield(task), KestrelError):
            raise outcome
        return outcome


async def keep_worker_ready(node: Host) -> None:
    """A log whose steps fall behind is about to be spread, and its worker would take a second to start."""
    while True:
        await asyncio.sleep(until_tick(1.0, node.now().wall_ms / 1000))
        if any(each.state.unarchived_bytes > 2 * STEP_BYTES for each in node.replication.partitions.values()):
            node.workers.prepare("ids")


class Loader:
    """It fills one fold, and keeps the keys for the log's first step, which would otherwise need all those files."""

    def __init__(self, node: Host, home: int, fold: Fold, in_thread: Callable[[Work], Awaitable[None]]) -> None:
        self._node, self._home, self._fold, self._in_thread = node, home, fold, in_thread
        self.through = 0
        """It has the ids up to this position of the home."""
        self._gaps: list[Gap] = []
        self._keys: list[bytes] = []
        self._silent: set[str] = set()

    async def load(
        self,
        files: Sequence[FileRef],
        exact_until: int,
        lineage: Lineage,
        pieces: Sequence[Piece] = (),
        closed_until: int = 0,
    ) -> bool:
        """The archive up to `lineage.opened`, and the pieces after that. Discard the fold if it raises.

        Returns whether it got all: a log drops a tail once that is archived.
        """
        fold, store, gaps = self._fold, self._node.files.store, list[Gap]()
        fold.forget(exact_until)
        if (after := self.through) < lineage.opened:
            inherited = replace(lineage, runs=()) if after else lineage
            await self._in_thread(lambda _: gaps.extend(inherit_runs(store, fold, files, inherited, after)))
        index, shares = lineage.share or (0, 1)
        jobs = deque(self._divisions(files, gaps, fold.settings.dedup_start(exact_until), shares))
        tails = deque(tail for piece in pieces for tail in piece.tails)
        keys, found = list[bytes](), dict[Tail, bytes]()

        async def fetch(takes_tails: bool) -> None:
            while takes_tails and tails:
                division = TailDivision(tails.popleft(), fold.ids.settings, closed_until, shares)
                if (some := await self._tail_keys(AskTailKeys(division, index, len(pieces) <= LAST_PIECES))) is None:
                    tails.clear()
                else:
                    found[division.tail] = some
            while jobs:
                keys.append(await self._keys_of(AskKeys(jobs.popleft(), index)))

        await all_of(fetch(turn < TAILS_AT_ONCE) for turn in range(min(AT_ONCE, len(tails) + len(jobs))))
        whole = list(takewhile(lambda piece: all(tail in found for tail in piece.tails), pieces))
        keys += [found[tail] for piece in whole for tail in piece.tails]
        if keys:
            await self._in_thread(partial(remember, fold, keys))
        self.through = whole[-1].through if whole else max(after, lineage.opened)
        self._gaps += [*gaps, *(gap for piece in whole for gap in piece.gaps)]
        self._keys += keys
        return len(whole) == len(pieces)

    def loaded(self, refolded: int) -> Loaded:
        return Loaded(tuple(self._gaps), tuple(self._keys), (refolded, self.through))

    def _divisions(self, files: Sequence[FileRef], gaps: Sequence[Gap], start: int, shares: int) -> Iterator[Division]:
        for file in sorted(files, key=lambda file: file.first):
            for gap in (gap for gap in gaps if gap.share == file.share):
                after, through = max(gap.after, file.first - 1), min(gap.through, file.last)
                for piece in range(pieces := -(-file.rows // PIECE_ROWS) if after < through else 0):
                    yield Division(file, self._fold.ids.settings, start, after, through, piece, pieces, shares)

    async def _keys_of(self, request: AskKeys) -> bytes:
        """Every log chooses the same node, and spares the leaders of the present logs."""
        node, job = self._node, request.division
        layout, name = layouts.read(node.view.documents, self._home), f"{job.file.name} {job.piece} "
        busy = {node.leaders.leader_of(log) for log in node.view.routes if log not in layout.planned}
        plans = filter(None, map(node.view.plans.get, layout.planned if job.file.rows >= HELPED_ROWS else ()))
        helpers = {each for plan in plans for each in plan.nodes} - busy
        if (keys := await self._ask([*helpers.union(job.file.holders)], busy, name, request, ANSWER_S)) is not None:
            return keys
        return (await node.workers.run("ids", divide, job))[request.share]

    async def _tail_keys(self, request: AskTailKeys) -> bytes | None:
        if (route := self._node.view.routes.get((tail := request.division.tail).log)) is None:
            return None
        return await self._ask(
            route.nodes, [route.leader], str(tail.through), request, TAIL_ANSWER_S if request.is_last else ANSWER_S
        )

    async def _ask(
        self, holders: Sequence[str], busy: Container[str], name: str, request: AskKeys | AskTailKeys, timeout_s: float
    ) -> bytes | None:
        def rank(holder: str) -> tuple[bool, bool, int]:
            return holder in self._silent, holder in busy, xxh3_64_intdigest(f"{name}{holder}".encode())

        turns = deque((holder, request) for holder in sorted(holders, key=rank)[:MOST_ASKED])
        while turns:
            holder, request = turns.popleft()
            try:
                return await self._node.network.call(holder, request, bytes, timeout_s, bulk=True)
            except (Unreachable, Unconfirmed):
                self._silent.add(holder)
            except KestrelError as error:
                self._silent.discard(holder)
                if isinstance(error, Overloaded) and not request.insists:
                    last = sum(each not in self._silent for each, _ in turns)
                    turns.insert(last, (holder, replace(request, insists=True)))
        return None
