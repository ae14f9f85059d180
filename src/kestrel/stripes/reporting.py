"""A stripe's side of a round: it logs what its home tells it, and reports its next stretch."""

import asyncio
import contextlib
from collections.abc import Iterator
from functools import partial
from weakref import WeakKeyDictionary

import numpy as np
from msgspec.structs import replace

from kestrel.counting.fold import LATE
from kestrel.counting.opening import StillOpening
from kestrel.errors import Damaged, Invalid, NotLeader, Unavailable, Unconfirmed
from kestrel.fastpath.stripe import StripeState
from kestrel.limits import MIB
from kestrel.log.entry import Entry
from kestrel.partition.shard import Shard
from kestrel.partition.stripe import StripeShard
from kestrel.slowpath.failures import Failure
from kestrel.slowpath.untried import append_unserved
from kestrel.storage.store import Unfetchable
from kestrel.stripes.host import Host
from kestrel.stripes.messages import AskStretch, Report
from kestrel.stripes.rules import Batch, Rules, RulesFailHere
from kestrel.timeline.histories import in_stretch
from kestrel.timeline.records import Adopted, Released
from kestrel.timeline.stripes import Stretch

DUTY = "reporting to its partition"
FAILING_S = 5.0
"""The whole partition waits for each stripe. So a leader whose reports have failed for this long gives way."""
UNRELIEVED_S = 60.0
"""If none has taken over by then, its word alone suspends a rule."""
HOLD_S = 0.07
"""The answer waits this long at most for the events that have arrived. Otherwise they would wait for a whole round."""


class Reporter:
    """One for each node."""

    def __init__(self, node: Host) -> None:
        self._node, self._counting = node, asyncio.Lock()
        self._rules: WeakKeyDictionary[StripeShard, Rules] = WeakKeyDictionary()
        self._latest: WeakKeyDictionary[StripeShard, tuple[AskStretch, asyncio.Task[Report | Unavailable]]] = (
            WeakKeyDictionary()
        )
        node.network.handle(AskStretch, self._answer)

    async def _answer(self, request: AskStretch) -> Report:
        """A repeated question gets the first one's answer, since screening a stretch may take long."""
        partition = self._node.replication.leading_stripe(request.stripe.number)
        if (latest := self._latest.get(partition)) is None or latest[0] != request:
            latest = self._latest[partition] = request, self._node.spawn(self._outcome(partition, request))
        if isinstance(outcome := await asyncio.shield(latest[1]), Unavailable):
            self._latest.pop(partition, None)
            raise outcome
        return outcome

    async def _outcome(self, partition: StripeShard, request: AskStretch) -> Report | Unavailable:
        failing_since, troubles, began = partition.failing_since, partition.trouble, self._node.now().monotonic
        outcome: Report | Unavailable
        try:
            outcome = await self._work(partition, request)
        except (NotLeader, Unconfirmed) as error:  # The call goes on to the next leader.
            outcome = NotLeader(str(error))
        except Exception as error:
            troubles.note(DUTY, error)
            failing_since.reports = failing_since.reports or began
            if self._node.now().monotonic > failing_since.reports + FAILING_S and not isinstance(error, StillOpening):
                partition.avoid_leading(f"this node could not report to its partition, so it lets others lead: {error}")
            if isinstance(error, Unfetchable):
                return Report(Stretch(partition.number, 0, 0), failure=Failure.of(error))
            cause = f"log {partition.number}: {troubles[DUTY]}"
            if isinstance(error, RulesFailHere):
                hopeless = tuple((rule, self._node.name) for rule in error.rules)
                return Report(Stretch(partition.number, 0, 0), failure=Failure(cause), hopeless=hopeless)
            return Unavailable(cause)
        troubles.clear(DUTY)
        failing_since.reports = None
        return outcome

    async def _work(self, partition: StripeShard, request: AskStretch) -> Report:
        asked_at = self._node.now().monotonic
        broken = await _follow(partition, request)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(asked_at + HOLD_S - self._node.now().monotonic):
                await partition.intake.pass_on(asked_at)
        report = await _report(partition, request, await self._rules_for(partition, request), broken)
        if times := partition.clock.relay(request.senders_until):
            return replace(report, senders_times=times)
        return report

    async def _rules_for(self, partition: StripeShard, request: AskStretch) -> Rules:
        rules = self._rules.get(partition)
        if rules is None or rules.version != request.rules_version:
            if not request.rules:
                raise Unavailable("its new leader has yet to be told the rules")
            rules = Rules(self._node, request.rules_version, request.rules, rules, self._counting)
            try:
                await rules.require_code()
            except (Invalid, Unavailable) as error:
                if not isinstance(error, StillOpening):
                    partition.avoid_leading(str(error))
                raise
            await rules.compile()
            self._rules[partition] = rules
        return rules


async def _follow(partition: StripeShard, request: AskStretch) -> bool:
    """Logs the home's news, and confirms the leadership. Returns whether the stripe is broken."""
    state, stripe, loss = partition.state, request.stripe, partition.replica.route.loss
    following, partition.naming.forfeits = state.following, request.forfeits
    broken = stripe.broken or bool(loss and loss.accepted_term) or state.timeline.has_lost(stripe.gathered)
    if request.released and request.released.stamp > following.stamp:
        _release(partition, request.released)
    barrier = replace(request.barrier, accepting=request.barrier.accepting and not broken)
    is_current = barrier.position == following.barrier.position
    if barrier.position > following.barrier.position or (is_current and barrier.accepting != following.accepting):
        await partition.propose(Adopted(barrier), max(1, stripe.planned - partition.log.last))
    else:
        await partition.confirm_leadership()
    partition.clock.heard = max(partition.clock.heard, barrier.time, request.time)
    partition.node.replication.wake(partition, wholly=False)
    state.gathered = max(state.gathered, stripe.gathered)
    return broken


def _release(partition: StripeShard, released: Released) -> None:
    """Nothing waits for it. The home repeats it until it has taken effect."""
    end = partition.state.mark_at(released.through)
    append_unserved(partition, replace(released, through=end.position, through_time=end.time))


async def _report(partition: StripeShard, request: AskStretch, rules: Rules, broken: bool) -> Report:
    state = partition.state
    if state.refolded < request.refolded:
        state.fold = None
        partition.node.replication.wake(partition)
    if not (partition.leading and state.fold):
        raise NotLeader(f"{partition.node.name} is not ready to lead log {partition.number}")
    after, following = request.stripe.gathered, state.following
    start, limit = state.mark_at(after), stretch_limit(state, request)
    end = max(start, state.stretch_end(after, limit, request.most_bytes))
    through = max(after, end.position)
    # A home that has forgotten a step has gone back, even if nothing else shows it.
    dropped = request.stripe.lost_by_dropping(state.timeline.archived)
    stretch = Stretch(
        partition.number,
        after,
        through,
        end.events - start.events,
        end.bytes - start.bytes,
        barrier=request.barrier.position if request.is_announced and through >= limit else 0,
        lost=(*dropped, *(each for each in state.timeline.lost if after < each[1] <= through)),
        broken=broken or bool(dropped),
        late_hours=state.late_hours(start.position, through),
        is_trusted=bool(partition.lost_until),
        pauses=() if state.timeline.pauses == request.stripe.pauses else state.timeline.pauses,
        histories=in_stretch(state.timeline.histories, after, through),
    )
    has_released = request.released is None or following.stamp >= request.released.stamp
    report = Report(stretch, end.events == state.mark_at(state.position).events, has_released)
    if not stretch.events:
        return report
    verdicts, batches, late = state.verdicts(start.position), [], 0
    for entry in entries_of_events(partition, start.position, through):
        flags, columns = verdicts[entry.position], state.take_decoded(entry.position)
        batches.append(Batch(entry.payload, np.logical_not(flags), columns))
        late += int(np.count_nonzero(flags & LATE))
    counts = await rules.count(batches, partial(_may_suspend, partition, request))
    stretch = replace(stretch, late=late, exempt=tuple(counts.exempt))
    return replace(report, stretch=stretch, counts=counts.current, pending=counts.pending)


def _may_suspend(partition: StripeShard, request: AskStretch, rule: str) -> bool:
    """It fails here whatever the event. A second node must have found the same, if any can try."""
    node, since = partition.node, partition.failing_since.reports
    is_unrelieved = since is not None and node.now().monotonic > since + UNRELIEVED_S
    return is_unrelieved or any(name == rule and other != node.name for name, other in request.hopeless)


def stretch_limit(state: StripeState, request: AskStretch) -> int:
    """Events beyond the barrier were judged with its windows closed. Before the closing they would count as on time."""
    return state.following.adopted if request.is_announced else state.position


def entries_of_events(partition: Shard, after: int, through: int) -> Iterator[Entry]:
    while after < through:
        try:
            entries = partition.log.read(after + 1, MIB)
        except Damaged as error:
            partition.node.replication.rejoin(partition, error)
            raise NotLeader(str(error)) from error
        yield from (entry for entry in entries if entry.events and entry.last <= through)
        after = entries[-1].last
