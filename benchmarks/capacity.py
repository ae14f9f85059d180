"""One capacity point: `kestrel bench` against three new nodes that share a few cores. It checks every count.

    taskset -c 0-7 python -m benchmarks.capacity 600000 --tls
    taskset -c 0-7 python -m benchmarks.capacity 100000 --tls --checkout ../kestrel-0.4.0

The nodes get the first three of this process's cores, and the generator the rest. The nodes come from --checkout, and
the generator from here, so that every version is measured alike. Other flags go to `kestrel bench`.
It measures 90 s with late events, and begins 15 s before a closing, so that it meets two. --quick meets one, in 30 s.
The rate is *carried*, and the exit status 0, if every count is right and freshness p99 is under a second.

With --stall, all nodes stand still for 15 s across the first closing, and senders drop nothing. It then measures 180 s,
and says how long after the stall the events that were due in each second had a p99 under a second again, for good.
"""

import argparse
import json
import math
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from benchmarks.senders import Account, Sender
from kestrel.bench import tls
from kestrel.bench.plan import Access
from kestrel.bench.processes import run_loop
from kestrel.http.tokens import Kind, Tokens

SHAPES = {
    "standard": "--batch 33 --senders 3000",
    "large": "--batch 1000 --senders 150",
    "fat": "--batch 33 --senders 3000 --extra-bytes 900",
    "tiny": "--batch 2 --senders 3000",
}
_RUN = "--history 0 --no-replay --warm-up 10s --settle 25s --give-up 3s"
_LATENESS_S, _BEFORE_CLOSING_S, _READY_S = 10, 15, 42
_START_S = 60
_STALL_FROM_S, _STALL_S, _STALLED_RUN_S = 8, 15, 180


class Nodes(NamedTuple):
    urls: list[str]
    token: str
    pids: list[int]


def add_cluster_flags(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--tls", action="store_true", help="for clients and peers")
    add("--checkout", type=Path, help="a built checkout, whose .venv runs the nodes (default: this interpreter)")
    add("--cores", type=int, default=3, help="that the nodes share (default: %(default)s)")
    add("--apart", action="store_true", help="deal those cores out to the nodes, as on separate machines")
    add("--port", type=int, default=10100)


@contextmanager
def three_nodes(args: argparse.Namespace, lateness: str = f"{_LATENESS_S}s") -> Iterator[Nodes]:
    """Also moves this process off the nodes' cores."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= args.cores:
        sys.exit(f"the nodes take {args.cores} cores, which leaves none for the generator")
    python = args.checkout.absolute() / ".venv/bin/python" if args.checkout else sys.executable
    with ExitStack() as cleanup:
        folder, secret = Path(cleanup.enter_context(tempfile.TemporaryDirectory("-capacity"))), secrets.token_hex(32)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(secret)
        shared = [f"--secret-file={folder}/secret", f"--sqlite={folder}/meta", "--expected-nodes=3"]
        shared += [f"--lateness={lateness}", "--ahead=5s", *(tls.certify_loopback(folder) if args.tls else ())]
        log, nodes = cleanup.enter_context((folder / "log").open("w")), Nodes([], Tokens(secret).mint(Kind.ADMIN), [])
        for number, port in enumerate(range(args.port, args.port + 30, 10)):
            os.sched_setaffinity(0, cores[number : args.cores : 3] if args.apart else cores[: args.cores])
            own = f"--name=n{number}", f"--machine=n{number}", f"--dir={folder}/n{number}", f"--port={port}"
            node = subprocess.Popen([python, "-m", "kestrel", "node", *own, *shared], stderr=log, process_group=0)
            cleanup.callback(_end, node)
            nodes.urls.append(f"http{'s' * args.tls}://127.0.0.1:{port}")
            nodes.pids.append(node.pid)
        os.sched_setaffinity(0, cores[args.cores :])
        deadline = time.monotonic() + _START_S
        while not all(map(_is_healthy, nodes.urls)):
            if time.monotonic() > deadline:
                sys.exit(f"the nodes did not start:\n{(folder / 'log').read_text()[-3000:]}")
            time.sleep(0.1)
        run_loop(_start_workers(Access(tuple(nodes.urls), nodes.token)))
        yield nodes
        if "Traceback" in (text := (folder / "log").read_text()):
            print(text[text.index("Traceback") :][:3000], file=sys.stderr)


async def _start_workers(access: Access) -> None:
    """Late events need a step. Its workers would otherwise start with the load, and take the cores for seconds."""
    account = Account(access, advertisers=60, age_s=3600)
    with Sender(account.gateways[0]) as sender:
        await sender.deliver(account.batch(60))
    await account.check()


def _end(node: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(node.pid, signal.SIGKILL)
    node.wait()


def _is_healthy(url: str) -> bool:
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls.client_context())
    with suppress(OSError), urllib.request.build_opener(*handlers).open(f"{url}/healthz", timeout=3):
        return True
    return False


def next_start() -> int:
    """Leaves the generator time to start and warm up."""
    earliest = math.ceil(time.time()) + _READY_S
    return earliest + (_LATENESS_S - _BEFORE_CLOSING_S - earliest) % 60


def _start_of(log: str) -> int | None:
    """The second in which the measured time began."""
    found = re.search(r"measuring for .* from (\S+)", log)
    return int(datetime.fromisoformat(found[1]).timestamp()) if found else None


def bench(nodes: Nodes, rate: int, shape: str, flags: list[str]) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "kestrel", "bench", "--json", f"--url={','.join(nodes.urls)}"]
    command += [f"--rate={rate}", f"--processes={len(os.sched_getaffinity(0))}"]
    command += [*(f"--pid={pid}" for pid in nodes.pids), *f"{_RUN} {SHAPES[shape]}".split(), *flags]
    done = subprocess.run(command, env=os.environ | {"KESTREL_TOKEN": nodes.token}, capture_output=True, text=True)
    return done if done.stdout else sys.exit(done.stderr)


def _stall(nodes: Nodes) -> None:
    try:
        for pid in nodes.pids:
            os.killpg(pid, signal.SIGSTOP)
        time.sleep(_STALL_S)
    finally:
        for pid in nodes.pids:
            os.killpg(pid, signal.SIGCONT)


def _fresh_after_stall(figures: dict) -> int | None:
    """None if one of the last ten seconds was stale."""
    stale = [each["second"] for each in figures["by_second"] if not 0 < (each["freshness_p99_ms"] or 0) < 1000]
    fresh_from = max(stale, default=0) + 1
    return fresh_from - _STALL_FROM_S - _STALL_S if fresh_from <= _STALLED_RUN_S - 10 else None


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("rate", type=int, help="events a second")
    parser.add_argument("--shape", choices=SHAPES, default="standard")
    parser.add_argument("--out", type=Path, help="append all the figures to this file, as a line of JSON")
    parser.add_argument("--quick", action="store_true", help="measure 30 s, which overstates capacity")
    parser.add_argument("--stall", action="store_true", help="time the recovery from a stall of all nodes")
    add_cluster_flags(parser)
    args, bench_flags = parser.parse_known_args()
    with three_nodes(args) as nodes:
        start = next_start()
        timing = [f"--start-at={start * 1000}", f"--duration={30 if args.quick else 90}s"]
        stalling = threading.Timer(start + _STALL_FROM_S - time.time(), _stall, [nodes])
        if args.stall:
            timing += [f"--duration={_STALLED_RUN_S}s", "--give-up=10m", "--settle=2m"]
            stalling.start()
        try:
            done = bench(nodes, args.rate, args.shape, [*timing, *bench_flags])
        finally:
            stalling.cancel()
    figures = json.loads(done.stdout)
    if args.out:
        with args.out.open("a") as out:
            print(json.dumps({"arguments": sys.argv[1:], "start": _start_of(done.stderr)} | figures), file=out)
    saved, freshness_ms = figures["saved_per_s"], (figures["freshness_ms"] or {}).get("p99") or math.inf
    cores = {kind: round(each, 2) for kind, each in figures["cores"].items() if each >= 0.02}
    is_carried = figures["ok"] and freshness_ms < 1000
    if args.stall:
        is_carried = figures["ok"] and (after_s := _fresh_after_stall(figures)) is not None
        print(f"fresh {after_s} s after the stall" if is_carried else "NOT fresh again, or no score", end="; ")
    print(
        f"{'carried' if is_carried else 'NOT carried'}: offered {args.rate}, saved {saved} events/s,",
        f"freshness p99 {freshness_ms} ms, acknowledgement p50 {(figures['acknowledgement_ms'] or {}).get('p50')} ms,",
        f"{1e6 * sum(figures['cores'].values()) / max(saved, 1):.2f} us an event, cores {cores},",
        "every count right" if figures["ok"] else f"FAILED: {figures['failures'][:3]}",
    )
    return not is_carried


if __name__ == "__main__":
    sys.exit(main())
