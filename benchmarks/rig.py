"""A local cluster of any version on chosen cores, and this installation's `kestrel bench` against it."""

import argparse
import asyncio
import json
import math
import os
import shlex
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from benchmarks import scrapes
from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.errors import Unavailable

_READY_S = 24
"""What `kestrel bench` needs to post its rules, connect and warm up for 5 s, if it seeds nothing."""


def add_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--kestrel", default=str(Path(sys.executable).with_name("kestrel")), help="the one to measure")
    parser.add_argument("--port", type=int, default=24000)
    parser.add_argument("--metrics", metavar="PATTERN", help="print the nodes' metrics that match, such as wait|refus")


def soon(extra_s: float = 0) -> int:
    return math.ceil(time.time() + _READY_S + extra_s)


@dataclass(frozen=True)
class Rig:
    cluster: LocalCluster
    lateness: str

    async def bench(self, flags: str, start: int | None = None) -> dict:
        """The figures of `kestrel bench --json`. With `start`, it measures from then and seeds no history."""
        access = self.cluster.access()
        if start:
            flags = f"--start-at {start * 1000} --warm-up 5s --history 0 {flags}"
        flags = f"--json --url {','.join(access.gateways)} --pid {self.cluster.pid} --lateness {self.lateness} {flags}"
        command, env = [sys.executable, "-m", "kestrel", "bench", *shlex.split(flags)], {"KESTREL_TOKEN": access.token}
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE, env=os.environ | env)
        try:
            output, _ = await process.communicate()
        finally:
            if process.returncode is None:
                process.terminate()
        if not output:
            raise Unavailable("kestrel bench failed; its cause is printed above")
        return json.loads(output)


@asynccontextmanager
async def rig(
    args: argparse.Namespace, nodes: int, cores: int = 0, lateness: str = "10s", flags: str = ""
) -> AsyncIterator[Rig]:
    """With `cores`, the cluster gets that many of this process's cores, and the load gets the rest."""
    own = sorted(os.sched_getaffinity(0))
    if cores >= len(own):
        raise Unavailable(f"this load needs {cores} cores for the cluster, and more for itself")
    pinned = ["taskset", "-c", ",".join(map(str, own[:cores]))] if cores else []
    flags = f"--nodes {nodes} --port {args.port} --lateness {lateness} --ahead 5s {flags}"
    with tempfile.TemporaryDirectory(prefix="kestrel-rig-") as folder:
        async with local_cluster(Path(folder), flags.split(), kestrel=[*pinned, args.kestrel]) as cluster:
            os.sched_setaffinity(0, own[cores:])
            try:
                yield Rig(cluster, lateness)
                if args.metrics:
                    print(*scrapes.lines(scrapes.scrape(list(cluster.access().gateways)), args.metrics), sep="\n")
            finally:
                os.sched_setaffinity(0, own)
