"""`POST /v1/audit`: each partition's leader recounts a range from raw records, and compares it with what it serves."""

from __future__ import annotations

import asyncio
from functools import partial

from msgspec import Struct

from kestrel.audit.comparison import Evidence, Findings, compare
from kestrel.audit.sampling import Coverage
from kestrel.counting.decode import partition_of
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import check_name
from kestrel.serving import source
from kestrel.serving.calendar import check_range
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import check_raw
from kestrel.slowpath.patience import await_deferred
from kestrel.slowpath.replay import plan_slowly, run_in_tasks
from kestrel.timeline.absences import Range, outside
from kestrel.times import format_minute, parse_minute
from kestrel.topics import topic


class AuditRequest(Struct, frozen=True, forbid_unknown_fields=True, rename={"start": "from", "end": "to"}):
    start: str | int
    end: str | int
    advertiser: str | int | None = None


@topic(0xE276B62E)
class PlanAudit(Struct, frozen=True):
    partition: int
    start: int
    end: int


class AuditPlan(Struct, frozen=True):
    exact_until: int
    slices: list[tuple[int, int]]
    skipped: dict[str, tuple[int, int]]
    """The archives whose loss was accepted, and the minutes that therefore can't be recounted."""


@topic(0xE60CAD33)
class AuditSlice(Struct, frozen=True):
    partition: int
    advertiser: str | None
    start: int
    end: int
    covered: Coverage = frozenset()


def install(node: Host) -> None:
    node.network.handle(PlanAudit, partial(_plan, node))
    node.network.handle(AuditSlice, partial(_audit_slice, node), stoppable=True)
    if node.api is not None:
        node.api.route("POST", "/v1/audit", partial(_post, node), only_reads=True)


async def _post(node: Host, request: Request) -> Response:
    order, count = request.json(AuditRequest), node.view.settings.partitions
    start, end = parse_minute(order.start, "from"), parse_minute(order.end, "to")
    check_range(start, end)
    advertiser = None if order.advertiser is None else check_name(str(order.advertiser), "advertiser")
    findings = Findings()
    skipped: dict[str, tuple[int, int]] = {}

    async def audit(partition: int) -> int:
        """Slice by slice from here, so that a takeover or a client that leaves wastes one slice at most."""
        plan = await node.leaders.call(partition, PlanAudit(partition, start, end), AuditPlan)
        skipped.update(plan.skipped)
        covered = Coverage()
        for part in plan.slices:
            job = AuditSlice(partition, advertiser, *part, covered)
            findings.add(found := await source.ask_leader(node, partition, job, Findings, source.AUDIT_TIMEOUT_S))
            covered |= found.covered
        return plan.exact_until

    partitions = range(count) if advertiser is None else [partition_of(advertiser, count)]
    audits = [asyncio.ensure_future(audit(partition)) for partition in partitions]
    try:
        exact_until = min(await asyncio.gather(*audits))
    finally:
        for each in audits:
            each.cancel()
    differences = [
        {
            "advertiser": difference.advertiser,
            **difference.row,
            "start": format_minute(difference.minute),
            "epoch": difference.epoch,
            "served": difference.served,
            "recounted": difference.recounted,
        }
        for difference in findings.differences
    ]
    return json_response(
        {
            "ok": not findings.different,
            "advertiser": advertiser,
            "from": format_minute(start),
            "to": format_minute(end),
            "exact_until": format_minute(exact_until),
            "rows": findings.rows,
            "events": findings.events,
            "sampled": findings.sampled,
            "different": findings.different,
            "differences": differences,
            "skipped": [
                {"file": name, "from": format_minute(low), "to": format_minute(high)}
                for name, (low, high) in sorted(skipped.items())
            ],
        }
    )


async def _plan(node: Host, request: PlanAudit) -> AuditPlan:
    timeline = (await source.confirmed(node, request.partition)).timeline
    check_raw(timeline, request.start)
    start, end = request.start, min(request.end, timeline.exact_until)
    lost = [each for each in timeline.absent.values() if each.frozen and each.overlaps(start, end)]
    skipped = {each.file.name: (each.start, each.end) for each in lost}
    return AuditPlan(
        timeline.exact_until, await plan_slowly(timeline, [*outside(skipped.values(), start, end)]), skipped
    )


async def _audit_slice(node: Host, request: AuditSlice) -> Findings:
    partition, findings = await source.confirmed(node, request.partition), Findings()

    async def attempt(start: int, end: int) -> Findings:
        await await_deferred(partition)
        timeline = partition.timeline
        check_raw(timeline, start)
        timeline.check_recountable(start, end)
        evidence, covered = Evidence.of(timeline, request.advertiser, start, end), request.covered | findings.covered
        return await read_files(node, partition, "audit", evidence.files, compare, evidence, covered)

    async def add(minutes: Range) -> None:
        findings.add(await with_new_snapshots(partial(attempt, *minutes)))

    async with node.workers.turn("audit", request.advertiser or ""):
        await run_in_tasks(node.workers.scales, partition.number, partition.timeline, (request.start, request.end), add)
    return findings
