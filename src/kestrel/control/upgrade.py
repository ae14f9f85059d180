"""Finishing an upgrade, and what status says until it is finished. `node/upgrading.py` is each node's part."""

from functools import partial

from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster.records import CLUSTER, MEMBERS, Member
from kestrel.cluster.view import ClusterView
from kestrel.control.host import Host
from kestrel.control.status import Problem, Status
from kestrel.errors import Conflict
from kestrel.http.messages import Request, Response, json_response
from kestrel.meta import codec
from kestrel.meta.store import MAX_KEYS_IN_COMMIT
from kestrel.times import now_ms

*_OLD, _NEW = levels.RELEASES.values()
_NAMED = 5
_FINISH = "`kestrel cluster finish-upgrade`"


def install(node: Host) -> None:
    if node.api:
        node.api.route("POST", "/v1/upgrade/finish", partial(_finish, node))


async def _finish(node: Host, request: Request) -> Response:
    view = node.view
    while await view.fetch(CLUSTER) and view.level < levels.NEWEST:
        cluster, expect = view.cluster, {CLUSTER: view.revision_of(CLUSTER)}
        revisions, status = await _members(view), await node.control.status(all_nodes=True)
        # A node that started while the store took no writes kept its former record, so its own report counts too.
        old = {member.name for member in revisions if member.level < levels.NEWEST}
        if old := old | {each.name for each in status.nodes if each.release in _OLD}:
            raise Conflict(
                f"the upgrade can't be finished, because {_some(old)} last ran a release before {_NEW}. "
                f"Start {_NEW} there, or forget nodes that won't return with `kestrel cluster remove`"
            )
        # A node that goes back rewrites its record, and so fails this write. If one transaction can't compare them all,
        # stopped nodes come first. Any old node that still slips in is refused by its peers.
        running = {each.name for each in status.nodes if each.state == "up"}
        compared = sorted(revisions, key=lambda member: member.name in running)[: MAX_KEYS_IN_COMMIT - 1]
        expect |= {MEMBERS + member.name: revisions[member] for member in compared}
        await view.commit(expect, {CLUSTER: codec.encode(replace(cluster.at_newest_level(), upgraded=now_ms()))})
    return json_response({"level": view.level})


def with_upgrade(view: ClusterView, status: Status) -> Status:
    """Adds the problem of an unfinished upgrade. The gateway does so, since the coordinator may run the old release."""
    status = replace(status, level=max(status.level, view.level))
    if (problem := _problem(status)) is None:
        return status
    summary = replace(status.summary, problems=status.summary.problems + 1)
    return replace(status, summary=summary, problems=[*status.problems, problem])


def _problem(status: Status) -> Problem | None:
    if status.level == levels.NEWEST:
        behind = status.below_level()
        what = f"{_some(behind)} must still reach level {status.level}"
        return Problem("notice", "upgrade", what, "They need the metadata store for that.") if behind else None
    if old := {each.name for each in status.nodes if each.release in _OLD}:
        action = f"Upgrade the rest, one machine at a time, and then run {_FINISH}."
        return Problem("notice", "upgrade", f"not finished: {_some(old)} last ran a release before {_NEW}", action)
    action = f"Run {_FINISH}. After that, no node can go back to an earlier release."
    return Problem("notice", "upgrade", f"not finished, so the features of {_NEW} are off", action)


async def _members(view: ClusterView) -> dict[Member, int]:
    """With the revision of each one's record."""
    return {codec.decode(item.value, Member, item.key): item.revision for item in await view.meta.list(MEMBERS)}


def _some(names: set[str]) -> str:
    return ", ".join(sorted(names)[:_NAMED]) + (f" and {len(names) - _NAMED:,} more" if len(names) > _NAMED else "")
