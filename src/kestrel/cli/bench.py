"""Measure freshness and saved events per CPU-second under the standard load, and check every count.

It starts its own cluster unless given --url. A quarter of the standard load, which takes about three minutes:

  kestrel bench --scale 0.25
"""

import argparse
import asyncio
import json
import os
import signal
import tempfile
from contextlib import AsyncExitStack
from pathlib import Path

import psutil

from kestrel.bench.cluster import local_cluster
from kestrel.bench.ledger import Ledger
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access, Plan
from kestrel.bench.processes import run_loop, say
from kestrel.bench.report import figures_of, lines_of
from kestrel.bench.results import Result, merge, pack_small, read_file, write_file
from kestrel.bench.runner import Options, Run
from kestrel.bench.tls import certify_loopback
from kestrel.cli.bench_flags import add_flags, flags_for_up, nodes_for, options_of
from kestrel.errors import Invalid


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_flags(parser)


def run(args: argparse.Namespace) -> int:
    if args.merge:
        results = [read_file(path, Result) for path in args.merge]
        return _report(results[0].plan, *merge(results), args.json)
    options = options_of(args)
    if args.result and not args.result.parent.is_dir():
        raise Invalid(f"--result lies in {args.result.parent}, which is not a folder")
    try:
        plan, finished = run_loop(_perform(args, options))
    except asyncio.CancelledError:
        return 128 + signal.SIGTERM
    measures, ledgers = finished.measures, list(finished.ledgers.values())
    if args.result:
        result = Result(plan, options.shard, options.shards, options.processes, measures, pack_small(ledgers))
        write_file(args.result, result)
    if options.shards == 1:
        return _report(plan, measures, ledgers, args.json)
    for failure in measures.failures:
        say(f"FAILED: {failure}")
    say(f"wrote {args.result}; `kestrel bench --merge` checks and reports all shards together")
    return 1 if measures.failures else 0


def _existing_cluster(args: argparse.Namespace) -> Access:
    gateways = tuple(url.strip().rstrip("/") for urls in args.url for url in urls.split(","))
    if not all(url.startswith(("http://", "https://")) for url in gateways):
        raise Invalid("each --url must look like http://HOST:PORT")
    if not (token := os.environ.get("KESTREL_TOKEN")):
        raise Invalid("--url needs an admin token in KESTREL_TOKEN")
    if absent := [pid for pid in args.pid if not psutil.pid_exists(pid)]:
        raise Invalid(f"--pid {absent[0]} is not running on this machine")
    return Access(gateways, token)


async def _perform(args: argparse.Namespace, options: Options) -> tuple[Plan, Run]:
    if task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    async with AsyncExitStack() as stack:
        if args.url:
            running = Run(options, _existing_cluster(args), None)
        else:
            directory = args.dir or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-bench-")))
            say(f"starting {nodes_for(args, options.load)} nodes in {directory}")
            flags = flags_for_up(args, options.load) + (certify_loopback(directory) if args.tls else [])
            cluster = await stack.enter_async_context(local_cluster(directory, flags, bool(args.faults)))
            running = Run(options, cluster.access(), cluster)
        return await running.perform(), running


def _report(plan: Plan, measures: Measures, ledgers: list[Ledger], as_json: bool) -> int:
    figures = figures_of(plan, measures, ledgers)
    print(json.dumps(figures) if as_json else "\n".join(lines_of(figures)))
    return 0 if figures["ok"] else 1
