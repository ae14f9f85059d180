"""Drives all of a node's replicas together: one message for each peer, and one sync for the disk."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections import defaultdict
from typing import TypeVar

from msgspec import Struct

from kestrel import metrics
from kestrel.cluster import layouts, unreached
from kestrel.errors import Damaged, KestrelError, NotLeader
from kestrel.log.grace import Grace
from kestrel.log.messages import Append, Fence, Message, MetaRequest, PreVote, SwapRoute
from kestrel.log.route import Route
from kestrel.net.session import Session
from kestrel.partition import marks, receipts
from kestrel.partition.gathering import Gathering
from kestrel.partition.home import Home
from kestrel.partition.host import Host
from kestrel.partition.intake import Submission
from kestrel.partition.saving import SavingCheck
from kestrel.partition.shard import Shard
from kestrel.partition.stripe import StripeShard
from kestrel.partition.submit import Archived, Bounces, Result, Submit, Submitted
from kestrel.partition.witness import keep_witnessed
from kestrel.timeline.stripes import home_of, is_stripe
from kestrel.times import AFTER_TURN_S, TICK_S, until_next
from kestrel.topics import topic

logger = logging.getLogger(__name__)
S = TypeVar("S", bound=Shard)

GATHER_SHARE = 0.4
"""A write waits for the other gateways of a turn for at most this share of their linger."""
SYNC_GATHER_S = 0.003
"""Leaders write at nearly the same moment, since they all wait for the same last gateway. One sync then serves all."""
STEADY_POLL_S = 2 * TICK_S
POLL_S = 0.025
"""While a takeover may be near."""
BUNDLE_BYTES = 4 << 20
RETIRE_AFTER_S = 30.0


@topic(0x0A44C6B4)
class Bundle(Struct, array_like=True):
    messages: list[Message]


@topic(0x7E61DBB7)
class AskLogEnd(Struct, frozen=True):
    partition: int


class LogEnd(Struct, frozen=True):
    term: int = 0
    synced: int = 0


def require_leading(node: str, number: int, shard: S | None) -> S:
    if shard is None or not shard.leading:
        raise NotLeader(f"{node} does not lead partition {number}")
    return shard


class Replication:
    def __init__(self, node: Host) -> None:
        self.node = node
        self.partitions: dict[int, Shard] = {}
        self.homes: dict[int, Home] = {}
        """Those of them that are homes."""
        self.takeovers = 0
        self.ended: asyncio.Queue[int] = asyncio.Queue()
        """The stripes that have ended. Each comes again and again, until `stripes/ending.py` has deleted its log."""
        self._loop = asyncio.get_running_loop()
        self._woken: dict[Shard, bool] = {}
        """True if more has changed than the replica itself."""
        self._replies: dict[Session, tuple[float, list[tuple[int, Result, int]]]] = {}
        """With when the first of their parts arrived."""
        self._bounces = Bounces()
        self._pump_planned = self._write_due = False
        self._gateways, self._syncers = Gathering(), Gathering()
        self._write_timer: asyncio.Handle | None = None
        self._sync_timer: asyncio.Handle | None = None
        self._linger_s = self._lingering_until = 0.0
        self._unwanted_since: dict[int, float] = {}
        self._asking: set[int] = set()
        node.network.listen(Bundle, self._receive)
        node.network.converse(Submit, self.submit)
        node.network.handle(Archived, self._archived)
        node.network.handle(marks.CheckClaims, lambda request: marks.check(node, request))
        node.network.handle(layouts.AskLayout, self._layout)
        node.network.handle(AskLogEnd, self._log_end)
        node.network.handle(unreached.Knock, self._knocked)
        SavingCheck(node)

    async def run(self) -> None:
        self.node.view.on_change(self._follow_view)
        self._follow_view()
        self.node.spawn(self._retire())
        self.node.spawn(keep_witnessed(self.partitions, self.node.view.settings.partitions))
        try:
            now, grace = self.node.now(), Grace()
            while True:
                self.poll_all()
                steady = all(partition.replica.is_steady(now) for partition in self.partitions.values())
                pause_s = until_next(STEADY_POLL_S, AFTER_TURN_S, now.wall_ms / 1000) if steady else POLL_S
                await asyncio.sleep(pause_s)
                due, now = now.monotonic + pause_s, self.node.now()
                metrics.LOOP_LAG_SECONDS.observe(lag_s := max(0.0, now.monotonic - due))
                self.node.overload.observe(lag_s, now.monotonic)
                grace_s = grace.observe(lag_s, now.monotonic)
                for partition in self.partitions.values():
                    partition.replica.grace_s = grace_s
        finally:
            self.close()

    def close(self) -> None:
        for partition in self.partitions.values():
            partition.close()
        self.partitions.clear()
        self.homes.clear()

    def leading(self, number: int) -> Shard:
        """A home or a stripe."""
        return require_leading(self.node.name, number, self.partitions.get(number))

    def leading_stripe(self, number: int) -> StripeShard:
        shard = self.partitions.get(number)
        return require_leading(self.node.name, number, shard if isinstance(shard, StripeShard) else None)

    def wake(self, partition: Shard, wholly: bool = True) -> None:
        self._plan_pump()
        self._woken[partition] = wholly or self._woken.get(partition, False)

    def poll_all(self) -> None:
        for partition in self.partitions.values():
            self.wake(partition)

    def reply(self, submission: Submission, result: Result, credit: int) -> None:
        """It leaves with this iteration's other results for that gateway."""
        self._plan_pump()
        self._bounces.note(submission.session, submission.part, result)
        if (replies := self._replies.get(submission.session)) is None:
            replies = self._replies[submission.session] = submission.arrived, []
        replies[1].append((submission.part.ticket, result, credit))

    def wake_all(self) -> None:
        """After a sync."""
        for partition in self.partitions.values():
            if partition.log.synced != partition.seen_synced:
                self.wake(partition, wholly=False)

    def rejoin(self, partition: Shard, error: Damaged) -> None:
        """Cut the log before its damage, and come back as a new incarnation, exactly as after a restart."""
        if self.partitions.get(partition.number) is partition:
            logger.warning("partition %d: %s; fetching the log again from its peers", partition.number, error)
            partition.close()
            partition.log.cut_damaged()
            self._open(partition.replica.route)

    def _open(self, route: Route) -> Shard:
        partition: Shard
        if is_stripe(route.partition):
            partition = StripeShard(self.node, route)
        else:
            partition = self.homes[route.partition] = Home(self.node, route)
        self.partitions[route.partition] = partition
        partition.replica.plan = self.node.view.plans.get(route.partition, partition.replica.plan)
        return partition

    def _wanted(self, route: Route) -> bool:
        plan = self.node.view.plans.get(route.partition)
        return self.node.name in route.nodes or (plan is not None and self.node.name in plan.nodes)

    def _follow_view(self) -> None:
        view, now = self.node.view, self.node.now()
        for number, route in view.routes.items():
            if partition := self.partitions.get(number):
                partition.replica.plan = view.plans.get(number, partition.replica.plan)
                partition.replica.learn(route, now)
                self.wake(partition)
            elif self._wanted(route) and not layouts.has_ended(view.documents, number):
                self._open(route)

    async def _retire(self) -> None:
        """Stop the logs that have ended, and delete those that have moved away once the metadata store confirms it."""
        node = self.node
        while True:
            await asyncio.sleep(RETIRE_AFTER_S / 6)
            now = self.node.now().monotonic
            for number in {*self.partitions, *node.wal.partitions()}:
                if layouts.has_ended(node.view.documents, number):
                    self._stop(number)
                    self.ended.put_nowait(number)
            held = {*self.partitions, *node.wal.partitions()} & node.view.routes.keys()
            unwanted = [number for number in held if not self._wanted(node.view.routes[number])]
            self._unwanted_since = {number: self._unwanted_since.get(number, now) for number in unwanted}
            for number, since in self._unwanted_since.items():
                with contextlib.suppress(KestrelError):
                    if now - since > RETIRE_AFTER_S and not self._wanted(await node.view.read_route(number)):
                        self._stop(number)
                        node.wal.drop(number)

    def _stop(self, number: int) -> None:
        self.homes.pop(number, None)
        if partition := self.partitions.pop(number, None):
            partition.close()

    def _receive(self, sender: str, bundle: Bundle) -> None:
        now = self.node.now()
        for message in bundle.messages:
            partition = self.partitions.get(message.route.partition)
            if partition is None:
                if not isinstance(message, Append | PreVote | Fence):
                    continue
                if layouts.has_ended(self.node.view.documents, message.route.partition):
                    continue
                partition = self._open(message.route)
            try:
                partition.replica.receive(sender, message, now)
            except Damaged as error:
                self.rejoin(partition, error)
            except Exception as error:
                self.node.fail(error)
                return
            if now.monotonic < self._lingering_until and isinstance(message, Append) and message.entries:
                self._syncers.arrive(partition.number, self._linger_s, now.monotonic)
            self.wake(partition, wholly=False)

    def submit(self, session: Session, message: Submit) -> None:
        now = self.node.now().monotonic
        for part in message.parts:
            if (partition := self.partitions.get(part.partition)) and not self._bounces.follows_one(session, part):
                partition.submit(Submission(part, session, now))
            else:
                self.reply(Submission(part, session, now), Result("not_leader"), 0)
        if message.linger_s:
            self._gateways.arrive(session.peer, message.linger_s, now)
            self._linger_s, self._lingering_until = message.linger_s, now + message.linger_s
        if self._gateways.is_complete:
            self._write_now()
        elif self._write_timer is None:
            self._write_timer = self._loop.call_later(GATHER_SHARE * (message.linger_s or TICK_S), self._write_now)

    def _write_now(self) -> None:
        self._write_due = True
        self._plan_pump()

    async def _archived(self, request: Archived) -> int:
        partition = self.node.leading(home_of(request.partition))
        await partition.confirm_leadership()
        if receipts.is_lost(partition.timeline, request):
            await partition.confirm()  # The next round may bring that position of a stripe.
        return receipts.archived(partition.timeline, request)

    async def _layout(self, request: layouts.AskLayout) -> layouts.Layout:
        return layouts.of_timeline(self.node.leading(request.home).timeline)

    async def _knocked(self, knock: unreached.Knock) -> bool:
        if knock.node != self.node.name:
            if knock.afresh:
                await self.node.network.shake_hands(knock.node, unreached.ASK_S)
            return await self.node.network.call(knock.node, knock, bool, unreached.ASK_S)
        if knock.complainant:
            cause = f"{knock.complainant} can't connect to {knock.node}, though other nodes can. Check the firewall"
            for number, partition in self.partitions.items():
                if home_of(number) == home_of(knock.partition):  # Or balancing would hand it another of those logs.
                    partition.avoid_leading(cause, unreached.HEEDED_S)
        return True

    async def _log_end(self, request: AskLogEnd) -> LogEnd:
        partition = self.partitions.get(request.partition)
        return LogEnd(partition.log.term, partition.log.synced) if partition else LogEnd()

    def _write(self) -> None:
        if self._write_timer is not None:
            self._write_timer.cancel()
        now, self._write_timer, self._write_due = self.node.now(), None, False
        self._gateways.end()
        for partition in self.partitions.values():
            if partition.intake.queued:
                partition.write_queued(now)
                self.wake(partition, wholly=False)
                if now.monotonic < self._lingering_until:
                    self._syncers.arrive(partition.number, self._linger_s, now.monotonic)

    def _plan_pump(self) -> None:
        if not self._pump_planned:
            self._pump_planned = True
            self._loop.call_soon(self._pump)

    def _pump(self) -> None:
        """Acts on all that one iteration of the loop has brought, and sends one message of each kind to each peer."""
        if self._write_due:
            self._write()
        woken, self._woken, now = self._woken, {}, self.node.now()
        outgoing: dict[str, list[Message]] = defaultdict(list)
        for partition, wholly in woken.items():
            if self.partitions.get(partition.number) is not partition:
                continue
            replica, position = partition.replica, partition.state.position
            try:
                if partition.poll(now, wholly):
                    self.wake(partition)
            except Damaged as error:
                self.rejoin(partition, error)
            except Exception as error:
                self.node.fail(error)
                return
            if partition.state.position != position:  # Applying takes time.
                now = self.node.now()
            for peer, message in replica.outbox:
                outgoing[peer].append(message)
            replica.outbox.clear()
            for request in replica.meta_requests:
                if partition.number not in self._asking:
                    self._asking.add(partition.number)
                    self.node.spawn(self._ask(partition, request))
            replica.meta_requests.clear()
            self.takeovers, replica.takeovers = self.takeovers + replica.takeovers, 0
            self.node.view.learn(replica.route)
        for peer, messages in outgoing.items():
            self._send(peer, messages)
        if self._replies:
            replies, self._replies = self._replies, {}
            for session, (arrived, results) in replies.items():
                session.send(Submitted(results, now.monotonic - arrived, now.wall_ms))
        if self._syncers.is_complete:
            self._sync()
        elif self._sync_timer is None:
            self._sync_timer = self._loop.call_later(SYNC_GATHER_S, self._sync)
        self._pump_planned = False
        if self._woken:
            self._plan_pump()

    def _sync(self) -> None:
        if self._sync_timer is not None:
            self._sync_timer.cancel()
            self._sync_timer = None
        self._syncers.end()
        self.node.wal.flush()

    def _send(self, peer: str, messages: list[Message]) -> None:
        bundle, size = Bundle([]), 0
        for message in messages:
            if size > BUNDLE_BYTES:
                self.node.network.send(peer, bundle)
                bundle, size = Bundle([]), 0
            bundle.messages.append(message)
            if isinstance(message, Append):
                size += sum(len(entry.payload) for entry in message.entries)
                size += len(message.snapshot.state) if message.snapshot else 0
        self.node.network.send(peer, bundle)

    async def _ask(self, partition: Shard, request: MetaRequest) -> None:
        view, witness = self.node.view, None
        try:
            if isinstance(request, SwapRoute):
                route = await view.swap_route(request.old, request.new)
            else:
                route, witness = await view.probe(partition.number)
        except KestrelError:
            return
        finally:
            self._asking.discard(partition.number)
        partition.replica.route_read(route, self.node.now(), witness)
        self.wake(partition)
