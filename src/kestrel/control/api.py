"""The endpoints for operators: status, and changes to a running cluster."""

import contextlib
import re
import shlex
from collections import Counter
from collections.abc import Collection, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace
from prometheus_client import Gauge

from kestrel import levels
from kestrel.cluster.config import Role
from kestrel.cluster.records import MEMBERS, PLANS, Member
from kestrel.control import drains, spread_api
from kestrel.control.census import find_obstacles
from kestrel.control.host import Host
from kestrel.control.messages import AskHoldings
from kestrel.control.status import Problem, Status
from kestrel.control.upgrade import with_upgrade
from kestrel.errors import Conflict, NotFound, NotLeader, Unavailable
from kestrel.files.slices import in_slices
from kestrel.http.messages import Request, Response, json_response
from kestrel.limits import KIB
from kestrel.log.route import Plan
from kestrel.meta import codec
from kestrel.metrics import REGISTRY

_HOLDINGS_S = 1.0
_BUILD = Gauge("kestrel_build_info", "1, with this node's release as a label.", ["release"], registry=REGISTRY)


class Census(Struct, forbid_unknown_fields=True):
    waited_ms: Annotated[int, Meta(ge=0, le=10**12)] | None = None
    """Since the first time of asking. Files that were read since then needn't be read again."""


class DrainCheck(Struct, forbid_unknown_fields=True):
    nodes: set[str]


def install(node: "Host") -> None:
    _BUILD.labels(levels.RELEASE).set(1)
    node.network.handle(AskHoldings, partial(_holdings, node))
    spread_api.install(node)
    if api := node.api:
        api.route("GET", "/v1/status", partial(_status, node))
        api.route("POST", "/v1/census", partial(_census, node))
        api.route("POST", "/v1/drain-check", partial(_check_drain, node), body_bytes=256 * KIB)
        api.route("POST", "/v1/nodes/{name}/drain", partial(_set_draining, node, True))
        api.route("POST", "/v1/nodes/{name}/undrain", partial(_set_draining, node, False))
        api.route("DELETE", "/v1/nodes/{name}", partial(_remove, node))
        api.route("POST", "/v1/partitions/{partition}/trust-disks", partial(_trust_disks, node))


async def _status(node: "Host", request: Request) -> Response:
    status = with_upgrade(node.view, await describe(node, request.query.get("nodes") == "all"))
    if folder := node.config.up_dir:
        status = replace(status, problems=[_for_folder(problem, folder) for problem in status.problems])
    return json_response(status)


async def describe(node: "Host", all_nodes: bool = True) -> Status:
    """Only the leaders know whether a drain has ended, so with one under way the coordinator is asked twice."""
    status = await node.control.status(all_nodes)
    if status.state != "unavailable" and any(listed.draining for listed in status.nodes):
        whole = status if len(status.nodes) == status.summary.nodes else await node.control.status(all_nodes=True)
        draining, emptied = [listed for listed in whole.nodes if listed.draining], set[str]()
        for stores in True, False:  # Only stores wait for the bucket.
            with contextlib.suppress(Unavailable):
                emptied |= await _emptied(
                    node, [each.name for each in draining if (Role.STORE in each.roles) == stores]
                )
        if emptied:
            return await node.control.status(all_nodes, emptied)
    return status


def _for_folder(problem: Problem, folder: Path) -> Problem:
    """Commands find a cluster of `kestrel up` by its folder."""

    def complete(text: str) -> str:
        return re.sub("`(kestrel [^`]+)`", lambda found: f"`{found[1]} --dir {shlex.quote(str(folder))}`", text)

    return replace(problem, what=complete(problem.what), action=complete(problem.action), kind=complete(problem.kind))


async def _census(node: "Host", request: Request) -> Response:
    waited_ms = request.json(Census).waited_ms if request.body else None
    waited_s = None if waited_ms is None else waited_ms / 1000
    return json_response({"obstacles": await find_obstacles(node.view, node.network, node.leaders, waited_s)})


async def _check_drain(node: "Host", request: Request) -> Response:
    asked, status = request.json(DrainCheck).nodes, await node.control.status(all_nodes=True)
    if status.answered_by != status.coordinator:
        return json_response({"obstacles": ["the coordinator can't be reached"]})
    if unknown := asked - {listed.name for listed in status.nodes}:
        raise NotFound(f"the cluster has no node named {min(unknown)[:100]}; `kestrel status` lists the nodes")
    leaving = asked | {listed.name for listed in status.nodes if listed.draining}
    try:
        obstacles = drains.find_obstacles(status.nodes, leaving, (await _held_by(node, leaving)).total())
    except Unavailable as error:
        obstacles = [*drains.find_obstacles(status.nodes, leaving, 0), str(error)]
    return json_response({"obstacles": obstacles})


async def _emptied(node: "Host", names: Sequence[str]) -> set[str]:
    """Those that hold no replica and, by the word of every leader, no file, and will be given none."""
    not_voting = set(names) - node.view.voting()
    return not_voting - (await _held_by(node, not_voting)).keys()


async def _held_by(node: "Host", names: Collection[str]) -> Counter[str]:
    held: Counter[str] = Counter()
    if names:
        for each in await node.leaders.each(
            lambda number: AskHoldings(number, tuple(names)), dict[str, int], _HOLDINGS_S
        ):
            held.update(each)
    return held


async def _holdings(node: "Host", request: AskHoldings) -> dict[str, int]:
    partition = node.leading(request.partition)
    await partition.confirm_leadership()
    await partition.apply_written()  # A record that publishes files may be on its way.
    if (replicator := node.files.replicators.get(request.partition)) is None:
        raise NotLeader(f"{node.config.name} has only just begun to lead partition {request.partition}")
    held = Counter(dict.fromkeys(filter(replicator.may_place_on, request.names), 0))
    async for files in in_slices(list(partition.timeline.files.values())):
        for file in files:
            for holder in file.holders:
                held[holder] += file.size
    lapsing = [each.where for each in replicator.ownerships if each.may_lapse]
    if lapsing and held.keys().isdisjoint(request.names):
        for name in request.names:
            if Role.STORE in (await node.view.directory.find(name)).roles:
                raise Unavailable(f"{lapsing[0]} has yet to name a node that stays")
    return {name: held[name] for name in request.names if name in held}


async def _member(node: "Host", request: Request, draining: bool | None = None) -> tuple[Member, int]:
    name = request.params["name"]
    item = await node.view.meta.get(MEMBERS + name)
    if item is None:
        raise NotFound(f"the cluster has no node named {name[:100]}; `kestrel status` lists the nodes")
    member = codec.decode(item.value, Member, item.key)
    request.require_version(item.revision, f"node {name}", is_done=member.draining == draining)
    return member, item.revision


async def _set_draining(node: "Host", draining: bool, request: Request) -> Response:
    while True:
        member, revision = await _member(node, request, draining)
        wanted = replace(member, draining=draining)
        if await node.view.meta.cas(MEMBERS + member.name, codec.encode(wanted), revision):
            return json_response({"node": member.name, "draining": draining}, 202)


async def _remove(node: "Host", request: Request) -> Response:
    """Destroys nothing: if the node is started again, it joins again with whatever is on its disk."""
    member, revision = await _member(node, request)
    name = member.name
    health = (await node.control.health([name]))[name]
    if health == "up" or (health == "draining" and not await _emptied(node, [name])):
        raise Conflict(f"node {name} is running and is not drained yet; run `kestrel cluster drain {name}` first")
    if not await node.view.meta.delete(MEMBERS + name, revision) and await node.view.meta.get(MEMBERS + name):
        raise Conflict(f"node {name} has just changed; look at `kestrel status`, and try again")
    return json_response({"node": name, "removed": True})


async def _trust_disks(node: "Host", request: Request) -> Response:
    text = request.params["partition"]
    status = await node.control.status()
    found = {str(number): log for number, log in status.logs().items()}.get(text)
    if found is None:
        raise NotFound(f"there is no partition {text[:20]}; they are numbered 0 to {status.summary.partitions - 1}")
    if found.state != "unavailable":
        raise Conflict(f"partition {text} is not waiting for a replica, so there is no need to risk its events")
    request.require_version(found.term, f"partition {text}")
    key = f"{PLANS}{text}"
    while item := await node.view.fetch(key):
        plan = codec.decode(item.value, Plan, key)
        left = tuple(replica.node for replica in found.replicas if replica.position)
        is_outdated = plan.trust_disks_in_term > found.term
        order = plan if is_outdated else replace(plan, trust_disks_in_term=found.term, awaited=left)
        if await node.view.commit({key: item.revision}, {key: codec.encode(order)}):
            break
    return json_response({"partition": int(text), "term": found.term}, 202)
