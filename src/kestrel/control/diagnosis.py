"""Turns routes, plans and reports into a `Status`."""

from collections import defaultdict
from typing import Literal

import msgspec
from msgspec.structs import replace

from kestrel import limits
from kestrel.cluster import changes
from kestrel.cluster.layouts import Layout
from kestrel.cluster.reports import PartitionReport
from kestrel.cluster.view import ClusterView
from kestrel.control import advice
from kestrel.control.follower_links import cut_links
from kestrel.control.messages import AskStatus
from kestrel.control.roster import Liveness, Record, Roster
from kestrel.control.status import (
    LISTED,
    NodeState,
    NodeStatus,
    PartitionState,
    PartitionStatus,
    ReplicaStatus,
    Status,
    StripeStatus,
    Summary,
    Work,
)
from kestrel.log.route import Route
from kestrel.timeline.stripes import home_of, is_stripe
from kestrel.times import format_minute, format_time, now_ms

_IN_STEP = ("leader", "standby", "follower")
_SILENT: dict[Liveness, NodeState] = {Liveness.UNKNOWN: "unknown", Liveness.DOWN: "down", Liveness.GONE: "gone"}
_WORST_FIRST: tuple[NodeState, ...] = ("gone", "down", "unknown", "draining", "drained", "stopped", "starting", "up")


def describe(view: ClusterView, roster: Roster, now: float, request: AskStatus, no_coordinator: str = "") -> Status:
    roster = roster.with_relayed(now)
    routes = [route for _, route in sorted(view.open_routes().items())]
    leaders = {route.partition: _leader_report(roster, route) for route in routes}
    logs = {route.partition: _partition(view, roster, route, leaders[route.partition]) for route in routes}
    working = [route for route in routes if logs[route.partition].leader]
    unused_zones = _unused_zones(roster, working)
    cuts = {route.partition: links for route in working if (links := cut_links(roster, route))}
    logs |= {number: replace(logs[number], state="degraded") for number in (*unused_zones, *cuts)}
    logs |= _waiting_planned_stripes(view, roster, logs)
    partitions = [
        _with_stripes(home, view.layout(number), logs) for number, home in logs.items() if not is_stripe(number)
    ]
    states = {name: _node_state(record, name in request.emptied) for name, record in roster.records.items()}
    problems = advice.about_everything(view, roster, [*logs.values()], states, now, no_coordinator, unused_zones, cuts)
    served = [each for each in partitions if each.leader and all(log.leader for log in each.stripes + each.retiring)]
    led = [each for each in partitions if each.leader]
    exact = [each.exact_until for each in partitions if each.exact_until]
    summary = Summary(
        nodes=len(states),
        nodes_up=sum(record.liveness == Liveness.UP for record in roster.records.values()),
        nodes_stopped=sum(state == "stopped" for state in states.values()),
        machines=len({record.member.machine for record in roster.records.values()}),
        partitions=view.settings.partitions,
        partitions_available=len(served),
        events_per_s=round(sum(partition.events_per_s for partition in led), 1),
        lag_ms=max((partition.lag_ms for partition in partitions), default=0),
        exact_until=min(exact) if len(exact) == view.settings.partitions else None,
        missing_copies=sum(partition.missing_copies for partition in partitions),
        pending_events=sum(partition.pending_events for partition in led),
        problems=len(problems),
    )
    state: Literal["healthy", "forming", "degraded", "unavailable"] = "healthy"
    if len(partitions) < view.settings.partitions or not all(route.leader for route in routes):
        state = "forming"
    elif any(each.state == "unavailable" for each in logs.values()):
        state = "unavailable"
    elif len(served) < len(partitions) or any(problem.severity != "notice" for problem in problems):
        state = "degraded"
    background = [
        Work(home_of(log), f"{what} in stripe {log}" if is_stripe(log) else what)
        for log, report in leaders.items()
        for what in (report.background if report else ())
    ]
    planned = {number: len(layout.planned) for number, layout in view.layouts.items() if layout.planned}
    background += [Work(number, f"preparing {count} new stripes") for number, count in planned.items()]
    return Status(
        state=state,
        cluster=view.cluster.id,
        time=format_time(now_ms()),
        coordinator=view.tenure.holder.name if view.tenure else None,
        answered_by=view.me.name,
        summary=summary,
        problems=problems[:LISTED],
        background=background,
        partitions=partitions,
        nodes=_nodes(roster, states, [*logs.values()], now, request.all_nodes),
        settings=msgspec.to_builtins(changes.in_force(view)),
        level=view.level,
    )


def _unused_zones(roster: Roster, routes: list[Route]) -> dict[int, list[str]]:
    """For each log that has two replicas in one zone, the running zones in which it has none."""
    zones, unused = roster.store_zones(), {}
    for route in routes:
        used = [roster.records[name].member.zone for name in route.nodes if name in roster.records]
        if len(set(used)) < len(used) and (others := zones.difference(used)):
            unused[route.partition] = sorted(others)
    return unused


def _waiting_planned_stripes(
    view: ClusterView, roster: Roster, logs: dict[int, PartitionStatus]
) -> dict[int, PartitionStatus]:
    """Those of unavailable homes. A home needs them once it has accepted a loss, so the same order must name them."""
    homes = [number for number in view.layouts if number in logs and logs[number].state == "unavailable"]
    routes = [view.routes[each] for home in homes for each in view.layouts[home].planned if each in view.routes]
    planned = [_partition(view, roster, route, _leader_report(roster, route)) for route in routes]
    return {each.partition: each for each in planned if not each.leader}


def _leader_report(roster: Roster, route: Route) -> PartitionReport | None:
    report = roster.replica(route.leader, route.partition)
    return report if report and report.leading else None


def _partition(view: ClusterView, roster: Roster, route: Route, leader: PartitionReport | None) -> PartitionStatus:
    replicas = [_replica(roster, route, name) for name in route.nodes]
    planned = view.plans[route.partition].nodes if route.partition in view.plans else ()
    absent = sum(replica.state not in (*_IN_STEP, "unknown") for replica in replicas)
    report = leader or PartitionReport(partition=route.partition)
    if is_stripe(route.partition):  # Its home reports how old answers are, and how long windows have waited.
        report = replace(report, lag_ms=0, closing_lag_ms=0)
    stale = report.lag_ms > limits.STALE_AFTER_MS
    has_cut_link = not roster.indirect.isdisjoint(route.nodes)
    is_doubtful = stale or (has_cut_link and not report.caught_up)
    state: PartitionState = "healthy"
    if leader is None:
        unheard = any(replica.state == "unknown" and replica.node == route.leader for replica in replicas)
        state = "unknown" if unheard else "unavailable"
    elif sum(replica.state == "down" for replica in replicas) > 1 or (absent > 1 and is_doubtful):
        state, leader = "unavailable", None
    elif absent or report.shortfall.missing or stale or has_cut_link:
        state = "degraded"
    elif set(planned) != set(route.nodes) or planned[0] != route.leader:
        state = "moving"
    return PartitionStatus(
        partition=route.partition,
        state=state,
        leader=route.leader if leader else None,
        term=route.term,
        replicas=replicas,
        planned=planned,
        position=max(replica.position for replica in replicas),
        events_per_s=round(report.events_per_s, 1),
        lag_ms=report.lag_ms,
        exact_until=format_minute(report.exact_until) if report.exact_until else None,
        closing_lag_ms=report.closing_lag_ms,
        unarchived_bytes=report.unarchived_bytes,
        pending_events=report.pending_events,
        files=report.files,
        file_bytes=report.file_bytes,
        bucket=report.offload,
        missing_copies=absent + report.shortfall.missing,
        epoch=report.epoch,
    )


def _with_stripes(home: PartitionStatus, layout: Layout, logs: dict[int, PartitionStatus]) -> PartitionStatus:
    """The partition is "unavailable" only if its own log is, since `trust-disks` goes by that."""
    stripes = [logs[each] for each in layout.stripes if each in logs]
    retiring = [logs[each] for numbers in (*layout.retiring, layout.planned) for each in numbers if each in logs]
    is_weak = home.leader and any(each.state in ("degraded", "unavailable") for each in stripes + retiring)
    return replace(
        home,
        state="degraded" if is_weak else home.state,
        events_per_s=round(sum(each.events_per_s for each in (home, *stripes)), 1),
        missing_copies=sum(each.missing_copies for each in (home, *stripes)),
        logs=max(1, len(stripes)),
        stripes=tuple(map(_stripe, stripes)),
        retiring=tuple(map(_stripe, retiring)),
    )


def _stripe(log: PartitionStatus) -> StripeStatus:
    return StripeStatus(
        stripe=log.partition,
        state=log.state,
        leader=log.leader,
        term=log.term,
        replicas=log.replicas,
        events_per_s=log.events_per_s,
    )


def _replica(roster: Roster, route: Route, name: str) -> ReplicaStatus:
    record = roster.records.get(name)
    if record is None or record.liveness != Liveness.UP:
        unheard = record is not None and record.liveness == Liveness.UNKNOWN
        return ReplicaStatus(node=name, state="unknown" if unheard else "down", position=0)
    report = roster.replica(name, route.partition) or PartitionReport(partition=route.partition)
    if report.leading and name == route.leader:
        return ReplicaStatus(node=name, state="leader", position=report.position)
    if report.caught_up:
        return ReplicaStatus(node=name, state="standby" if report.warm else "follower", position=report.position)
    return ReplicaStatus(node=name, state="joining", position=report.position)


def _node_state(record: Record, emptied: bool) -> NodeState:
    if emptied and record.member.draining:
        return "drained" if record.liveness == Liveness.UP else "stopped"
    if record.liveness != Liveness.UP:
        return _SILENT[record.liveness]
    if record.check_in and record.check_in.leaving:
        return "down"
    if record.member.draining:
        return "draining"
    return "up" if record.report.ready else "starting"


def _nodes(
    roster: Roster, states: dict[str, NodeState], partitions: list[PartitionStatus], now: float, every: bool
) -> list[NodeStatus]:
    leads: dict[str, list[int]] = defaultdict(list)
    follows: dict[str, list[int]] = defaultdict(list)
    for partition in partitions:
        for replica in partition.replicas:
            (leads if replica.state == "leader" else follows)[replica.node].append(partition.partition)
    names = list(states)
    if len(names) > LISTED and not every:
        names.sort(key=lambda name: (_WORST_FIRST.index(states[name]), name not in leads, name not in follows))
        del names[LISTED:]
    names.sort(key=lambda name: (_WORST_FIRST.index(states[name]), len(name), name))
    return [
        NodeStatus(
            name=name,
            state=states[name],
            draining=record.member.draining,
            machine=record.member.machine,
            zone=record.member.zone,
            roles=record.member.roles,
            url=record.member.url,
            leads=leads.get(name, []),
            follows=follows.get(name, []),
            silent_ms=round(1000 * (now - record.heard_at)) if record.check_in else None,
            cpu=record.report.cpu,
            memory_bytes=record.report.memory_bytes,
            disk_free_bytes=record.report.disk_free_bytes,
            slow=record.report.slow or None,
            tzdata=record.report.tzdata,
            secrets=record.report.secrets,
            release=record.report.release if record.liveness == Liveness.UP else record.member.release,
            level=record.report.level if record.liveness == Liveness.UP else 0,
        )
        for name in names
        for record in [roster.records[name]]
    ]
