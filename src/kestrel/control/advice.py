"""Says what is wrong, why, and what an operator can do about it."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence, Set

from msgspec.structs import replace

from kestrel import limits
from kestrel.cluster import holds, restore
from kestrel.cluster.config import Role
from kestrel.cluster.reports import Offload, PartitionReport, Shortfall
from kestrel.cluster.view import ClusterView
from kestrel.control.roster import Liveness, Record, Roster
from kestrel.control.status import NodeState, PartitionStatus, Problem, Severity
from kestrel.log.candidate import Obstacle, Phase
from kestrel.log.logtime import Doubt
from kestrel.log.route import COPIES, Route
from kestrel.meta.store import Quorum
from kestrel.storage import versions
from kestrel.timeline.stripes import home_of, is_stripe
from kestrel.words import plural

_NAMED = 5
_NAMED_IN_COMMAND = 20
_SLOW_CLOSING_MS = 60_000
_FLAPPING = 3
_UPGRADE = "Stop all nodes, install one release on all, and start them again. No data is at risk."
_STRIPES_AT_STAKE = (
    " Its stripes keep the events that they have not archived. Those that they archived after those copies end are "
    "lost, even if they were saved earlier."
)
_NOTICES: dict[NodeState, tuple[str, str]] = {
    "starting": (
        "not ready: a replica there is catching up, or the leader of some log has yet to be heard",
        "",
    ),
    "unknown": ("not heard from yet by this coordinator", ""),
    "drained": ("drained", "Stop {it}, and forget {it} with {remove}. Or use {it} again with {undrain}."),
    "stopped": ("drained and stopped", "Forget {it} with {remove}."),
}


def name_of(log: int) -> str:
    return f"partition {home_of(log)}" + (f", stripe {log}" if is_stripe(log) else "")


def about_everything(
    view: ClusterView,
    roster: Roster,
    partitions: Sequence[PartitionStatus],
    states: Mapping[str, NodeState],
    now: float,
    no_coordinator: str,
    unused_zones: Mapping[int, Sequence[str]],
    cut_links: Mapping[int, Sequence[tuple[str, str]]],
) -> list[Problem]:
    """Causes, then their symptoms, then notices. Within each, the gravest first."""
    others = _other_releases(roster)
    unavailable = [partition for partition in partitions if partition.state == "unavailable"]
    awaited = {replica.node for partition in unavailable for replica in partition.replicas}
    stopped: dict[int, list[int]] = defaultdict(list)
    for stripe in filter(is_stripe, (each.partition for each in partitions if not each.leader)):
        stopped[home_of(stripe)].append(stripe)
    problems = [
        *about_cluster(view, roster, others, no_coordinator),
        *about_bucket([partition.bucket for partition in partitions]),
        *about_nodes(roster, states, view.voting(), now, awaited, view.routes.values()),
        *(_about_zones(log, zones) for log, zones in unused_zones.items()),
        *_about_links(cut_links),
    ]
    for each in partitions:
        problems += about_partition(each, roster, others, stopped[each.partition], each.partition in view.layouts)
    return sorted(problems, key=lambda each: (each.severity == "notice", each.symptom, each.severity != "critical"))


def about_cluster(view: ClusterView, roster: Roster, others: Set[str], no_coordinator: str) -> Iterator[Problem]:
    if others:
        yield Problem("critical", "cluster", f"another release runs on {_some(sorted(others))}", _UPGRADE)
    if view.meta.outdated:
        yield Problem(
            "critical",
            "metadata store",
            f"{view.meta.outdated}. Healthy partitions keep working, but no node can start, rejoin or take over",
            "Put the store's latest data back, or use --recover-metadata. Keep every node's disk as it is.",
        )
    elif view.meta.problem:
        yield Problem(
            "critical",
            "metadata store",
            f"{view.meta.problem}. Healthy partitions keep working, but no node can start, rejoin or take over",
            "Restore the store first, and restart no node meanwhile.",
        )
    elif view.meta.quorum.failures:
        yield about_quorum(view.meta.quorum)
    if restore.probation(view):
        what = f"{restore.UNCONFIRMED}. It issues no invoice, expires nothing, and refuses most old tokens"
        yield Problem("warning", "cluster", what, f"{holds.RELEASE}.")
    for hold in holds.known(view):
        yield Problem("warning", name_of(hold.partition), f"its invoices are held: {hold.cause}", f"{holds.RELEASE}.")
    if roster.indirect:
        what = f"hears from {_some(sorted(roster.indirect))} only through other nodes"
        yield Problem("warning", f"node {view.me.name}", what, "Mend the network between them.")
    if no_coordinator:
        yield Problem(
            "warning",
            "coordinator",
            f"can't be reached ({no_coordinator}), so only the nodes that this gateway knows are covered. "
            "Saving and reading don't need it",
            "Ask another gateway."
            if roster.indirect
            else "Another node takes over within seconds, if the metadata store is up.",
        )
        return
    machines = _store_machines(roster, without={Liveness.GONE})
    placed = len(view.home_routes()) == view.settings.partitions
    if machines < COPIES:
        draining = [name for name, record in roster.records.items() if _is_store(record) and record.member.draining]
        yield Problem(
            "warning" if placed else "critical",
            "cluster",
            f"three copies need three machines with the store role, and there are {machines} that are staying",
            "Start nodes on another machine."
            + (f" Or call the drain off: {_command('undrain', draining)}." if draining else ""),
            symptom=_store_machines(roster, without=()) >= COPIES,
        )
    elif not placed:
        yield Problem("notice", "cluster", "waiting for more nodes to arrive before placing the partitions")


def _about_zones(log: int, unused: Sequence[str]) -> Problem:
    names = " or ".join(zone or '""' for zone in unused[:_NAMED])
    what = f"has no replica in zone {names}, and more than one in another"
    action = "Stop no zone until one has moved. That needs a node there that isn't slow, nearly full or just restarted."
    return Problem("warning", name_of(log), what, action, kind=what)


def _about_links(cut_links: Mapping[int, Sequence[tuple[str, str]]]) -> Iterator[Problem]:
    """One entry for each caller, however many logs depend on its links."""
    unreached: dict[str, set[str]] = defaultdict(set)
    for links in cut_links.values():
        for caller, other in links:
            unreached[caller].add(other)
    for caller, others in sorted(unreached.items()):
        what = f"can't reach {_some(sorted(others))}, so a log that they follow may stop if its leader fails"
        yield Problem("warning", f"node {caller}", what, "Mend the network between them, and stop no node meanwhile.")


def about_quorum(quorum: Quorum) -> Problem:
    what = "; ".join(quorum.failures)
    action = "Start it again, or replace it as docs/runbook.md says, and keep each machine's etcd addresses current."
    if not quorum.survives_a_loss:
        what += ". One more failure would stop all takeovers"
        action += " Stop no machine that runs etcd until then."
    return Problem("warning", "metadata store", what, action)


def about_bucket(offloads: Sequence[Offload]) -> Iterator[Problem]:
    if elsewhere := sum(each.elsewhere for each in offloads):
        what = f"{plural(elsewhere, 'object has', 'objects have')} yet to be copied from an earlier --archive"
        action = (
            "Keep the earlier one, and this cluster running, until this ends. "
            "Unless this cluster is a copy, give it --moved-from, so that records expire in the earlier one too."
        )
        yield Problem("warning", "bucket", what, action)
    if kept := [each.versions_kept_days for each in offloads if each.versions_kept_days is not None]:
        severity: Severity = "warning" if max(kept) >= versions.OVERDUE_DAYS else "notice"
        yield Problem(severity, "bucket", versions.WHAT, versions.CURE)


def _is_store(record: Record) -> bool:
    return Role.STORE in record.member.roles


def _store_machines(roster: Roster, without: Collection[Liveness]) -> int:
    stores = (record for record in roster.records.values() if _is_store(record) and not record.member.draining)
    return len({record.member.machine for record in stores if record.liveness not in without})


def _command(action: str, names: Sequence[str]) -> str:
    """With very many nodes it names some, and the next status names further ones."""
    return f"`kestrel cluster {action} {' '.join(names[:_NAMED_IN_COMMAND])}`"


def _other_releases(roster: Roster) -> set[str]:
    heard = [record.report for record in roster.records.values() if record.liveness == Liveness.UP]
    return {name for report in heard for name in report.other_releases}


def about_partition(
    partition: PartitionStatus,
    roster: Roster,
    other_releases: Set[str],
    stopped_stripes: Sequence[int] = (),
    was_spread: bool = False,
) -> Iterator[Problem]:
    reports = {replica.node: roster.replica(replica.node, partition.partition) for replica in partition.replicas}
    leader = reports.get(partition.leader or "")
    explained = any(replica.state == "down" or replica.node in other_releases for replica in partition.replicas) or any(
        report and report.obstacle == Obstacle.STORE for report in reports.values()
    )
    for problem in _about_replicas(partition, reports, other_releases, stopped_stripes, was_spread):
        yield replace(problem, kind=problem.kind or _kind(problem.what), symptom=explained)
    if leader:
        for name in (name for name in partition.planned if name not in reports):
            report = roster.replica(name, partition.partition)
            if not (report and report.position) or report.waiting:
                what = f"{name} is to become a replica: {(report and report.waiting) or 'it has none of the log yet'}"
                action = "If this lasts, check its disk, and that the leader can connect to it."
                yield Problem("notice", name_of(partition.partition), what, action, kind=what)
        yield from about_copies(partition.partition, leader.shortfall, explained)


def _kind(what: str) -> str:
    return re.sub(r"\b\d[\d,]*", "…", what.partition(": ")[0])


def _about_replicas(
    partition: PartitionStatus,
    reports: Mapping[str, PartitionReport | None],
    other_releases: Set[str],
    stopped_stripes: Sequence[int],
    was_spread: bool,
) -> Iterator[Problem]:
    subject = name_of(partition.partition)
    down = [replica.node for replica in partition.replicas if replica.state == "down"]
    joining = [replica.node for replica in partition.replicas if replica.state == "joining"]
    leader = reports.get(partition.leader or "")
    committing = partition.leader if leader and leader.caught_up else None
    reasons = [f"{name} is down" for name in down]
    reasons += [_hindrance(name, report, committing) for name, report in reports.items() if report and report.waiting]
    reasons += [f"{name} is catching up" for name in joining if not ((report := reports[name]) and report.waiting)]
    why = "; ".join(reasons)
    if partition.state == "unavailable":
        action = _remedy(partition, [*filter(None, reports.values())], other_releases, was_spread)
        yield Problem("critical", subject, f"has no working leader: {why or 'electing one'}", action)
    elif partition.state == "unknown" and reasons:
        yield Problem("warning", subject, f"may be unavailable, since its leader has not reported yet: {why}")
    elif down or joining:
        yield Problem("warning", subject, f"can't survive another failure: {why}")
    elif partition.state == "moving":
        yield Problem("notice", subject, f"moving to {', '.join(partition.planned)}" + (f": {why}" if why else ""))
    elif reasons:
        yield Problem("warning", subject, why)
    stripes = _some([f"stripe {number}" for number in stopped_stripes])
    mend_stripes = stripes and f"It is waiting for {stripes}. Mend that, and not the partition's own log."
    if partition.lag_ms > limits.STALE_AFTER_MS and not (leader and Doubt.BEHIND in leader.alarms):
        yield Problem(
            "warning",
            subject,
            f"answers are {partition.lag_ms / 1000:.0f} s old, and are marked stale",
            mend_stripes or f"Check the load, disks and clocks of {', '.join(reports)}.",
        )
    if partition.closing_lag_ms > _SLOW_CLOSING_MS:
        yield Problem(
            "warning",
            subject,
            f"closed windows have waited {partition.closing_lag_ms / 1000:.0f} s to become exact",
            mend_stripes or f"Check the log, free cores and disk of {partition.leader}.",
        )
    for alarm in dict.fromkeys(alarm for report in reports.values() if report for alarm in report.alarms):
        yield Problem("warning", subject, alarm, kind=alarm)


def _hindrance(name: str, report: PartitionReport, committing_leader: str | None) -> str:
    """A replica that hears no leader can't know that the other two go on without it."""
    if committing_leader and report.waiting.startswith(Phase.PRE_VOTE.value):
        return f"{name} does not hear the leader, {committing_leader}"
    return f"{name}: {report.waiting}"


def _remedy(
    partition: PartitionStatus, reports: Collection[PartitionReport], other_releases: Set[str], was_spread: bool
) -> str:
    """Names the lossy step only where neither waiting nor mending something else would do."""
    if any(replica.node in other_releases for replica in partition.replicas):
        return _UPGRADE
    obstacles = {report.obstacle for report in reports}
    if Obstacle.STORE in obstacles:
        return "Repair the metadata store; if it is out of space, free some and disarm its alarm. No data is at risk."
    silent = [replica.node for replica in partition.replicas if replica.state in ("down", "unknown")]
    start = f"Start {' or '.join(silent)} again."
    if Obstacle.COPIES not in obstacles and len(silent) < 2:
        return f"{start if silent else 'Wait.'} If this doesn't pass, mend the cause that is named."
    if slow := sorted({name for report in reports for name in report.unanswered} - set(silent)):
        return f"Wait for {' and '.join(slow)} to answer. If this doesn't pass, check the load, disk and links there."
    return (
        f"{start if silent else 'Put back the newest disk of one of its replicas.'} If that can't be done, "
        f"`kestrel cluster trust-disks {partition.partition} --accept-loss` goes on with the copies that are left, "
        "and may lose saved events. With `--all` in place of the number, it covers every unavailable partition."
    ) + (_STRIPES_AT_STAKE if was_spread else "")


def about_copies(partition: int, short: Shortfall, replica_is_down: bool = False) -> Iterator[Problem]:
    subject = name_of(partition)
    if short.lost:
        yield Problem(
            "critical",
            subject,
            f"every copy of {plural(short.lost, 'file')} is lost: {_some(short.lost_names, short.lost)}",
            "Put a copy back from an old disk or a backup: into the bucket, or into `files/` on a node whose /healthz "
            "says that it lacks files. That node's user must be able to read it. "
            "Blocks and indexes are rebuilt. If an archive is gone for good, its own line says how to give it up.",
        )
    if short.cut_off:
        yield Problem(
            "critical",
            subject,
            f"no node that answers has a copy of {plural(short.cut_off, 'file')}",
            f"Start one of {_some(short.last_holders)} again with its disk: the files are lost without them.",
            kind="no node that answers has a copy of some files",
        )
    if short.homeless:
        kind = "copies of files are missing, and no node can take them"
        yield Problem(
            "warning",
            subject,
            plural(short.homeless, "copy of a file is missing, and no node can take it", kind),
            "Start the nodes that are down, free some disk space, or add a machine.",
            kind=kind,
            symptom=replica_is_down,
        )
    if short.unconfirmed and short.silent:
        copies = plural(short.unconfirmed, "copy of a file", "copies of files")
        what = f"{copies} can't be counted on: no answer from {_some(short.silent)}"
        action = "Start it again. If it stays away, they are remade elsewhere."
        yield Problem("warning", subject, what, action, "copies of files can't be counted on", symptom=True)
    elif short.unconfirmed:
        kind = "copies of files are being checked"
        what = plural(short.unconfirmed, "copy of a file is being checked", kind)
        yield Problem("warning", subject, what, kind=kind, symptom=replica_is_down)
    if short.remaking:
        kind = "copies of files are missing, and are being remade"
        what = plural(short.remaking, "copy of a file is missing, and is being remade", kind)
        yield Problem("warning", subject, what, kind=kind, symptom=True)


def _some(names: Sequence[str], count: int = 0) -> str:
    more = max(count, len(names)) - len(names[:_NAMED])
    return ", ".join(names[:_NAMED]) + (f" and {more:,} more" if more else "")


def _of_state(state: NodeState, awaited: bool, replaceable: bool) -> Iterator[tuple[Severity, str, str]]:
    """`about_nodes` fills in the commands, since they name all nodes that have the trouble."""
    if state in ("down", "gone") and awaited:
        yield "critical", "not answering, which stops partitions", "Start {it} again, and empty no disk."
    elif state == "down":
        rebuilt = " Otherwise the copies are rebuilt elsewhere; {remove} starts that now."
        yield "warning", "not answering", "Start {it} again." + (rebuilt if replaceable else "")
    elif state == "gone" and replaceable:
        what = "silent for so long that its copies are rebuilt elsewhere"
        yield "warning", what, "Start {it} again, or forget {it} with {remove}."
    elif state == "gone":
        yield "warning", "not answering, and no machine can take its place", "Start {it} again, or add a machine."
    elif notice := _NOTICES.get(state):
        yield "notice", *notice


def _log_name(log: int) -> str:
    return f"stripe {log}" if is_stripe(log) else f"partition {log}"


def _of_slowness(record: Record, relieved: Collection[Route]) -> tuple[Severity, str, str]:
    """A machine that has given up its logs may look well for lack of work, so that is no all-clear."""
    machine, figures = f"machine {record.member.machine}", "The node's log has the figures."
    moved = "".join(f"; {_log_name(route.partition)} is now led by {route.leader}" for route in relieved)
    if slow := record.report.slow:
        what = f"{machine} has a slow {slow}, so work moves away from it{moved}"
        return "warning", what, f"Mend the machine, or drain it. {figures}"
    what = f"{machine} was slow, and may still be, which shows only once it leads again{moved}"
    return "notice", what, f"If this recurs, mend the machine or drain it. {figures}"


def about_nodes(
    roster: Roster,
    states: Mapping[str, NodeState],
    voting: Collection[str],
    now: float,
    awaited: Collection[str] = (),
    routes: Collection[Route] = (),
) -> list[Problem]:
    """Nodes with the same trouble share one entry, so that losing hundreds stays readable."""
    troubles: dict[tuple[Severity, str, str], list[str]] = defaultdict(list)
    replaceable = _store_machines(roster, without={Liveness.DOWN, Liveness.GONE}) >= COPIES
    newest_zones = max((record.report.tzdata for record in roster.records.values()), default="")
    archives = {name: record.report.archive for name, record in roster.records.items() if states[name] != "drained"}
    archives_differ = len({*archives.values()} - {None}) > 1
    for name, record in roster.records.items():
        if archives_differ and (archive := archives.get(name)) is not None:
            what = f"--archive is {archive or 'not set'}, unlike on other nodes, and each leader uses its own"
            troubles["warning", what, "Give all nodes the same one. Until then, empty neither bucket."].append(name)
        if record.report.tzdata not in ("", newest_zones):
            what = f"tzdata {record.report.tzdata} while other nodes have {newest_zones}, so days and months may differ"
            action = "Install one version of the tzdata package everywhere, and restart the nodes one at a time."
            troubles["warning", what, action].append(name)
        for trouble in _of_state(states[name], name in awaited, replaceable):
            troubles[trouble].append(name)
        if record.member.draining and states[name] not in ("drained", "stopped"):
            troubles[
                "notice", "marked as draining", "Wait until the state is drained, or call the drain off with {undrain}."
            ].append(name)
        if record.short_of_disk:
            troubles["warning", "nearly out of disk, so it gets no new data", "Free some space, or add nodes."].append(
                name
            )
        if record.is_cut_from_store:
            what = "cut off from the metadata store, so it hears of no order and can take over nothing"
            troubles["warning", what, "Mend the link to etcd, and stop no other node meanwhile."].append(name)
        if record.report.slow or (now < record.no_leading_until and record.liveness == Liveness.UP):
            troubles[_of_slowness(record, [route for route in routes if route.relieved == name])].append(name)
        if record.failures >= _FLAPPING and now < record.suspect_until:
            troubles[
                "notice", "failed repeatedly, so it gets no new work for now", "Check its log and network."
            ].append(name)
        if now < record.namesake_until and record.liveness == Liveness.UP:
            what = f"runs twice, at {record.namesake} and at {record.member.address}"
            troubles["critical", what, "Stop one, give it a name of its own, and restart the other."].append(name)
        for alarm in record.report.alarms:
            troubles["warning", alarm, ""].append(name)
    problems = []
    for (severity, what, advice), names in troubles.items():
        names.sort(key=lambda name: (name not in voting, len(name), name))
        action = advice.format(
            it="it" if len(names) == 1 else "them", remove=_command("remove", names), undrain=_command("undrain", names)
        )
        if len(names) == 1:
            problems.append(Problem(severity, f"node {names[0]}", what, action))
        else:
            problems.append(Problem(severity, f"{len(names)} nodes", f"{what}: {_some(names)}", action))
    return problems
