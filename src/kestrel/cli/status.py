"""Show the cluster's health: what is wrong and what to do about it, then partitions, nodes and background work.

example:
  kestrel status --dir data
"""

import argparse
import asyncio
from typing import Any

import msgspec

from kestrel.cli import options
from kestrel.cli.output import print_json, print_table, say
from kestrel.client import AsyncClient
from kestrel.control.status import Problem, Status
from kestrel.limits import MIB
from kestrel.words import plural

_SILENT = ("down", "gone", "unknown")
_SHOWN = {"starting": "not ready"}
"""That state also covers a node that has run for long, while some log has no leader."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--all-nodes", action="store_true", help="list every node, not only the 100 worst")
    parser.add_argument("--check", action="store_true", help="exit with 1 unless the cluster is healthy")
    options.add_cluster(parser)


def run(args: argparse.Namespace) -> int:
    answer = asyncio.run(_ask(args))
    if args.json:
        print_json(answer)
    else:
        status = msgspec.convert(answer, Status)
        _print_summary(status)
        _print_partitions(status)
        _print_nodes(status)
    return 1 if args.check and answer["state"] != "healthy" else 0


async def _ask(args: argparse.Namespace) -> Any:
    async with AsyncClient(options.access(args)) as client:
        # People run it on a node to learn why its clock is doubted, so it must not vouch for that clock.
        client.transport.states_clock = False
        return await client.call("GET", "/v1/status", query={"nodes": "all" if args.all_nodes else None})


def _print_summary(status: Status) -> None:
    summary = status.summary
    say(
        f"The cluster is {status.state}: {summary.nodes_up} of {summary.nodes} nodes up, "
        f"{summary.partitions_available} of {summary.partitions} partitions available."
    )
    figures = (
        f"{summary.events_per_s:,.0f} events/s, lag {summary.lag_ms:,} ms, exact until {summary.exact_until or '?'}, "
        f"{summary.pending_events:,} pending"
    )
    if not any(each.leader for each in status.partitions):
        figures = "No partition reports its traffic or lag"
    elif not all(each.leader for each in status.partitions):
        figures += " (without the partitions that have no leader)"
    say(f"{figures}, {plural(summary.missing_copies, 'missing copy', 'missing copies')}.")
    buckets = [each.bucket for each in status.partitions]
    if any(each.objects or each.waiting for each in buckets):
        objects, waiting = sum(each.objects for each in buckets), sum(each.waiting for each in buckets)
        verb = "is" if waiting == 1 else "are"
        say(
            f"The bucket holds {sum(each.object_bytes for each in buckets) // MIB:,} MiB in "
            f"{plural(objects, 'object')}; {plural(waiting, 'file')} of "
            f"{sum(each.waiting_bytes for each in buckets) // MIB:,} MiB {verb} waiting to go there."
        )
    _print_problems(status)
    for work in status.background:
        say(f"partition {work.partition}: {work.what}")


def _print_problems(status: Status) -> None:
    """Of the partitions that have the same kind of problem, only the first is spelt out."""
    alike: dict[object, list[Problem]] = {}
    for problem in status.problems:
        alike.setdefault((problem.severity, problem.symptom, problem.kind or problem), []).append(problem)
    for first, *others in alike.values():
        say(f"{first.severity.upper()} {first.subject}: {first.what}")
        if first.action:
            say(f"  {first.action}")
        if others:
            say(f"  Likewise {_subjects(others)}.")
    if unlisted := status.summary.problems - len(status.problems):
        say(f"And {plural(unlisted, 'more problem')}.")


def _subjects(problems: list[Problem]) -> str:
    numbers = [each.subject.removeprefix("partition ") for each in problems]
    if len(numbers) > 1 and all(map(str.isdigit, numbers)):
        return f"partitions {', '.join(numbers)}"
    return "; ".join(each.subject for each in problems)


def _reported(leader: str | None, *figures: int) -> list[int | str]:
    """The answer has 0 for a figure that nobody has reported."""
    return [figure if leader else "?" for figure in figures]


def _print_partitions(status: Status) -> None:
    say()
    print_table(
        (
            ">partition",
            "state",
            "replicas",
            ">logs",
            ">events/s",
            ">lag ms",
            "exact until",
            ">pending",
            ">epoch",
            ">files MiB",
        ),
        (
            (
                each.partition,
                each.state,
                ", ".join(f"{replica.node} {replica.state}" for replica in each.replicas),
                each.logs,
                *_reported(each.leader, round(each.events_per_s), each.lag_ms),
                each.exact_until or "?",
                *_reported(each.leader, each.pending_events, each.epoch, each.file_bytes // MIB),
            )
            for each in status.partitions
        ),
    )


def _print_nodes(status: Status) -> None:
    say()
    print_table(
        ("node", "state", "release", "machine", "address", ">leads", ">follows", ">memory MiB", ">free disk MiB"),
        (
            (
                node.name,
                _SHOWN.get(node.state, node.state) + (", draining" if node.draining and node.state in _SILENT else ""),
                node.release,
                node.machine,
                node.url,
                len(node.leads),
                len(node.follows),
                node.memory_bytes // MIB,
                node.disk_free_bytes // MIB,
            )
            for node in status.nodes
        ),
    )
    if status.summary.nodes > len(status.nodes):
        say(f"{status.summary.nodes - len(status.nodes):,} more; --all-nodes lists them.")
