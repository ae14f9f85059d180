"""What a node tells the coordinator, `/v1/status` and `/metrics` about its partitions."""

from __future__ import annotations

from typing import TYPE_CHECKING

from msgspec.structs import replace

from kestrel import limits
from kestrel.cluster.reports import Offload, PartitionReport, Shortfall
from kestrel.control.effort import FOLLOWER, IDLE, LEADER, STANDBY, Effort, Work
from kestrel.epochs import orders
from kestrel.epochs.retention import describe_hold
from kestrel.log.logtime import Dating
from kestrel.partition.home import Home
from kestrel.partition.screen import describe_exemptions
from kestrel.slowpath.lost_files import describe_absences

if TYPE_CHECKING:
    from kestrel.partition.shard import Shard

UNABLE = "this node lacks a counting definition or custom rule that an epoch names; install it and restart the node"
WENT_BACK = (
    "its disks have gone back, and it has lost records that {node} saw committed. "
    "Have ad servers send again what they have, and then restart {node}"
)
TWIN = (
    "{one} and {other} have each opened term {term}, so the metadata store has gone back. No saved event is lost. "
    "Restart `kestrel up` or each machine with --recover-metadata"
)


def describe(partition: Shard, shortfall: Shortfall, offload: Offload, effort: Effort = IDLE) -> PartitionReport:
    replica, state, timeline, now = partition.replica, partition.state, partition.timeline, partition.node.now()
    alarms, unable = partition.trouble.describe(), state.shortage or UNABLE
    if state.able and not state.able_to_replay:
        alarms.append(unable)
    if partition.defect:
        alarms.append(partition.defect)
    if replica.lost_commits:
        alarms.append(WENT_BACK.format(node=partition.node.name))
    if twin := replica.twin:
        one, other = sorted([replica.route.leader, twin.leader])
        alarms.append(TWIN.format(one=one, other=other, term=twin.term))
    if partition.intake.misrouted:
        alarms.append(f"it refused {partition.intake.misrouted:,} batches with another log's events. This is a bug")
    if state.differences:
        alarms.append(f"fast and exact counts differed {state.differences} times; exact counts stand. This is a bug")
    report = PartitionReport(
        partition=partition.number,
        term=replica.route.term,
        caught_up=partition.caught_up,
        warm=replica.warm,
        position=timeline.position or partition.log.last,
        waiting=(replica.waiting() or replica.why_not_saving(now) or "") if state.able else unable,
        obstacle=replica.obstacle,
        unanswered=replica.stuck.unanswered,
        alarms=tuple(alarms),
    )
    if not (partition.leading and replica.leader):
        return report
    if (clocks := replica.leader.clocks(now)).doubt:
        alarms.append(clocks.doubt.value)
    if (load := partition.pressure()).level >= 0.5:
        alarms.append(f"refusing {'all' if load.level >= 1 else 'late'} events: {load.reason}")
    if isinstance(partition, Home):  # A stripe has only a late copy of its home's absences.
        alarms += describe_exemptions(timeline) + describe_hold(partition.node.view, partition)
        alarms += describe_absences(timeline)
    return replace(
        report,
        leading=True,
        events_per_s=partition.rate.per_second(timeline.time, now.monotonic),
        lag_ms=_lag_ms(partition, clocks),
        exact_until=timeline.exact_until,
        closing_lag_ms=state.closing_lag_ms,
        unarchived_bytes=state.unarchived_bytes,
        pending_events=state.pending_events,
        files=len(timeline.files),
        file_bytes=timeline.table.size(),
        shortfall=shortfall,
        offload=offload,
        uncounted=bool(timeline.unfoldable()),
        epoch=timeline.schedule[-1][1].number,
        background=_describe_replay(partition),
        alarms=tuple(alarms),
        cores=effort.cores,
        bytes_per_s=effort.bytes_per_s,
        has_queue=partition.intake.has_queue,
        is_importing=state.late_share > 0.5,
    )


def _lag_ms(partition: Shard, clocks: Dating) -> int:
    """Clocks that are behind log time can't tell an age. The lag is then how far behind, and always counts as stale."""
    if not partition.timeline.time:  # A new log has no time until its first record.
        return 0
    age_ms = partition.age_ms()
    return max(clocks.time - clocks.latest, limits.STALE_AFTER_MS + 1) if age_ms is None else age_ms


def work_of(partition: Shard) -> Work:
    role = LEADER if partition.leading else STANDBY if partition.fold else FOLLOWER
    return Work(role, partition.state.total_bytes, partition.fold.click_share if partition.fold else 0.0)


def _describe_replay(partition: Shard) -> tuple[str, ...]:
    if (replay := partition.timeline.replay) is None:
        return ()
    order = orders.known(partition.node.view, replay.epoch.number)
    paused = "paused " if order and order.paused else ""
    return (f"{paused}replay of epoch {replay.epoch.number}: {replay.events:,} events",)
