"""Runs `kestrel bench` against new clusters on separate machines, of one version or of several in turn.

    python -m benchmarks.machines certify SCHEDULE                                # once, if it names `certificates`
    python -m benchmarks.machines run SCHEDULE --host NAME --data DIR --out DIR   # on every machine, at the same time
    python -m benchmarks.machines report DIR...                                   # over all the --out folders

The machines don't talk to each other: each follows the schedule by its clock, and stops by itself. It is TOML:

    start = 1799222400            # Unix time
    secret = "64 hexadecimal digits"
    machines = ["k1", "k2", "k3"] # The first three also run etcd.
    nodes = 2                     # on each
    generators = ["g1", "g2"]
    certificates = "/opt/tls"     # Copy this folder to every machine.

    [[runs]]
    name = "new-600"
    kestrel = "/opt/new/bin/kestrel"
    flags = "--scale 1.5 --duration 60s --seed 1"
    tls = true
    spread = { a0 = 4 }           # Logs for an advertiser's partition, from before the load.

Etcd's traffic is not encrypted, so use a network of your own.
"""

import argparse
import asyncio
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import msgspec
import psutil
from msgspec import Struct

from benchmarks import profiles, scrapes, where
from benchmarks.observed import Observed, cpu_share, read_observed
from kestrel.bench import tls
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Load, Plan, sleep_until
from kestrel.bench.report import figures_of
from kestrel.bench.results import Result, merge, read_file
from kestrel.bench.usage import watch_usage
from kestrel.cli.bench_flags import add_flags, options_of

PORT = 7400
BUSY_LOOPS = 24
STOPPING_S = 4
"""The last seconds of a run, in which its processes end and their data is deleted."""


class Run(Struct, forbid_unknown_fields=True):
    name: str
    kestrel: str
    flags: str
    generator: str = ""
    """Another `kestrel` command than this installation's, to apply the load."""
    prepare_s: int = 60
    """For starting the cluster, seeding it and warming up."""
    settle_s: int = 30
    check_s: int = 45
    faults: tuple[str, ...] = ()
    """Timed as by `kestrel bench --faults`. Fault i hits machine i. `cpu` and `freeze` are applied here, and the
    others are left to whoever runs the network and the disks."""
    profile: bool = False
    """Samples the stacks of nodes and serving processes and traces their turns, which costs them a few percent."""
    tls: bool = False
    partitions: int = 0
    spread: dict[str, int] = {}
    environment: dict[str, str] = {}

    @property
    def load(self) -> Load:
        parser = argparse.ArgumentParser()
        add_flags(parser)
        return options_of(parser.parse_known_args(shlex.split(self.flags))[0]).load

    @property
    def seconds(self) -> float:
        return self.prepare_s + self.load.duration + self.settle_s + self.check_s


class Schedule(Struct, forbid_unknown_fields=True):
    start: int
    secret: str
    machines: list[str]
    nodes: int
    generators: list[str]
    runs: list[Run]
    zones: int = 0
    """Machine i is in zone i modulo this."""
    certificates: str = ""

    def gateways(self, run: Run, hosts: list[str]) -> list[str]:
        return [f"http{'s' * run.tls}://{host}:{PORT + 10 * node}" for node in range(self.nodes) for host in hosts]


@contextmanager
def running(command: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("ab") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            yield process
        finally:
            signal_tree(process.pid, signal.SIGKILL)


def signal_tree(root: int, number: int) -> None:
    with suppress(psutil.Error):
        for process in [psutil.Process(root), *psutil.Process(root).children(recursive=True)]:
            with suppress(psutil.Error):
                process.send_signal(number)


def etcd_command(members: list[str], host: str, data: Path) -> list[str]:
    peers = ",".join(f"{member}=http://{member}:2380" for member in members)
    return shlex.split(
        f"etcd --name {host} --data-dir {data}/etcd --heartbeat-interval 50 --election-timeout 500 --pre-vote "
        f"--initial-cluster {peers} --listen-peer-urls http://0.0.0.0:2380 --listen-client-urls http://0.0.0.0:2379 "
        f"--initial-advertise-peer-urls http://{host}:2380 --advertise-client-urls http://{host}:2379"
    )


def write_machine_file(schedule: Schedule, run: Run, host: str, data: Path) -> Path:
    load = run.load
    settings = {
        "etcd": [f"http://{member}:2379" for member in schedule.machines[:3]],
        "secret_file": "secret",
        "dir": "nodes",
        "name": host,
        "host": "0.0.0.0",
        "advertise": host,
        "plaintext": not run.tls,
        "port": PORT,
        "nodes": schedule.nodes,
        "expected_nodes": schedule.nodes * len(schedule.machines),
        "counting.lateness": f"{load.lateness:g}s",
        "counting.ahead": f"{load.ahead:g}s",
    }
    if run.tls:
        certificate, key = map(str, tls.files_in(Path(schedule.certificates)))
        settings |= {"tls.cert": certificate, "tls.key": key, "tls.ca": certificate}
    if run.partitions:
        settings["counting.partitions"] = run.partitions
    if schedule.zones:
        settings["zone"] = f"zone-{schedule.machines.index(host) % schedule.zones}"
    (path := data / "machine.toml").write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
    return path


def kernel_counters(host: str) -> dict[str, float]:
    """Traffic is that of the interface that has the host's address, in both directions."""
    address = socket.gethostbyname(host)
    interface = next(name for name, found in psutil.net_if_addrs().items() if address in (a.address for a in found))
    network = psutil.net_io_counters(pernic=True)[interface]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines() if " loop" not in line]
    return {
        **{f"cpu_{name}": seconds for name, seconds in psutil.cpu_times()._asdict().items()},
        "packets": network.packets_sent + network.packets_recv,
        "bytes": network.bytes_sent + network.bytes_recv,
        "written": 512 * sum(int(fields[9]) for fields in disks),
        "flushes": sum(int(fields[18]) for fields in disks),
        "disk_busy": max(int(fields[12]) for fields in disks) / 1000,
    }


async def apply_fault(plan: Plan, index: int, roots: list[int]) -> None:
    begin, end = (plan.start + seconds for seconds in plan.load.fault_span(index))
    await sleep_until(begin)
    with ExitStack() as undo:
        if plan.load.faults[index] == "freeze":
            for root in roots:
                signal_tree(root, signal.SIGSTOP)
                undo.callback(signal_tree, root, signal.SIGCONT)
        elif plan.load.faults[index] == "cpu":
            for _ in range(BUSY_LOOPS):
                undo.enter_context(running(["sh", "-c", "while :; do :; done"], Path(os.devnull)))
        await sleep_until(end)


async def take_part(schedule: Schedule, run: Run, began: float, host: str, data: Path, out: Path) -> None:
    plan = Plan(msgspec.structs.replace(run.load, faults=run.faults), 0, began + run.prepare_s)
    ends, usage, jobs, gateways = began + run.seconds - STOPPING_S, Measures(), [], []
    (data / "secret").touch(0o600)
    (data / "secret").write_text(schedule.secret)
    processes: list[profiles.Used] = []
    loops: dict[str, list[profiles.Clocks]] = {}
    with ExitStack() as stack:
        stack.enter_context(patch.dict(os.environ, run.environment))
        if run.tls:
            os.environ[tls.CA_VARIABLE] = str(tls.files_in(Path(schedule.certificates))[0])
        if host in schedule.generators:
            jobs.append(generate(schedule, run, plan, host, data, out))
        else:
            os.environ.update(profiles.environment(data) if run.profile else {})
            command = [run.kestrel, "machine", str(write_machine_file(schedule, run, host, data))]
            roots = [stack.enter_context(running(command, out / f"{host}.log")).pid]
            jobs.append(watch_usage(plan, roots[:], usage))
            index, gateways = schedule.machines.index(host), schedule.gateways(run, [host])
            if index < 3:
                etcd = running(etcd_command(schedule.machines[:3], host, data), data / "etcd.log")
                roots.append(stack.enter_context(etcd).pid)
            if index < len(run.faults):
                jobs.append(apply_fault(plan, index, roots))
            jobs.append(profiles.watch(plan, roots[0], data if run.profile else None, processes))
            jobs.append(profiles.watch_loops(plan.start, int(plan.load.duration), roots[0], loops))

        async def observe() -> None:
            seconds = scrapes.rises(lambda: kernel_counters(host), plan.start, int(plan.load.duration))
            metrics = scrapes.rise(lambda: scrapes.scrape(gateways), plan.start, plan.end)
            seconds, metrics, *_ = await asyncio.gather(seconds, metrics, *jobs)
            Observed(host, run.faults, usage, metrics, processes, seconds, loops).write(out / f"{host}.observed")

        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(observe(), asyncio.Event().wait()), ends - time.time())


async def generate(schedule: Schedule, run: Run, plan: Plan, host: str, data: Path, out: Path) -> None:
    kestrel = [run.generator] if run.generator else [sys.executable, "-m", "kestrel"]
    urls = ",".join(schedule.gateways(run, schedule.machines))
    token = subprocess.check_output([run.kestrel, "cluster", "admin-token", data / "secret"], text=True)
    os.environ.update(KESTREL_URL=urls, KESTREL_TOKEN=token.strip())
    flags = (
        f"{run.flags} --url {urls} --shard {schedule.generators.index(host)}/{len(schedule.generators)} "
        f"--start-at {round(plan.start * 1000)} --settle {run.settle_s}s --result {out}/{host}.result"
    )

    async def perform(*command: str, output: str = "log") -> None:
        with running(list(command), out / f"{host}.{output}") as process:
            while process.poll() is None:
                await asyncio.sleep(0.2)

    async def note_status() -> None:
        await sleep_until(plan.end - 2)
        await perform(run.kestrel, "status", "--json", output="status")

    await perform(run.kestrel, "cluster", "wait")
    spread = (perform(run.kestrel, "cluster", "spread", name, f"--over={logs}") for name, logs in run.spread.items())
    first_only = (*spread, note_status()) if host == schedule.generators[0] else ()
    await asyncio.gather(perform(*kestrel, "bench", *shlex.split(flags)), *first_only)


def read_schedule(args: argparse.Namespace) -> Schedule:
    return msgspec.toml.decode(args.schedule.read_bytes(), type=Schedule)


def certify(args: argparse.Namespace) -> None:
    schedule = read_schedule(args)
    tls.certify(Path(schedule.certificates), schedule.machines)


def follow(args: argparse.Namespace) -> None:
    schedule = read_schedule(args)
    if args.host not in (*schedule.machines, *schedule.generators):
        raise SystemExit(f"{args.schedule} does not name {args.host}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    began = float(schedule.start)
    for run in schedule.runs:
        data, out = args.data / run.name, args.out / run.name
        data.mkdir(parents=True)
        out.mkdir(parents=True)
        try:
            time.sleep(max(0, began - time.time()))
            asyncio.run(take_part(schedule, run, began, args.host, data, out))
        finally:
            shutil.rmtree(data, ignore_errors=True)
        began += run.seconds


def summary(figures: dict) -> str:
    if not figures["ok"]:
        by_interval = [row["freshness_p99_ms"] for row in figures["over_time"]]
        score = f"NO SCORE ({figures['failures'][0][:150]}), freshness p99 by interval {by_interval}"
    else:
        fresh = figures["freshness_ms"]
        score = f"every count right, freshness {fresh['p50']}/{fresh['p99']} ms"
        worst = (figures[f"worst_10s_{group}"]["freshness_p99_ms"] for group in ("largest", "others"))
        score += ", worst 10 s: largest {} ms, others {} ms".format(*worst)
        score += f", {figures['saved_events_per_cpu_second']} for each CPU-second"
    answers, polls, replay = figures["acknowledgement_ms"], figures.get("dashboards"), figures["replay"]
    parts = [
        f"{figures['saved_per_s']} of {figures['offered_per_s']} saved a second",
        score,
        f"acknowledged {answers['p50']}/{answers['p99']} ms",
        f"refused {figures['refused_percent']}%",
        "streams moved {streams_moved} broken {streams_broken} silent {streams_silent}".format(**figures),
        f"generator late {figures['generator']['lag_p99_ms']} ms",
        f"closed to exact {figures['closed_to_exact_ms']['p99']} ms",
        "step" in figures and f"step {figures['step']}",
        replay and f"replayed {replay['events_per_s']}/s",
        polls and "polls {answered_per_s}/s p99 {p99_ms} ms refused {refused} failed {failed}".format(**polls),
        *("{fault} {worst_10s_p99_ms} then {after_10s_p99_ms} ms".format(**fault) for fault in figures["faults"]),
    ]
    return ", ".join(filter(None, parts))


def machine_line(observed: Observed, seconds: float) -> str:
    counters = observed.counters
    cpu = sum(value for name, value in counters.items() if name.startswith("cpu_"))
    shares = " ".join(f"{name} {cpu_share(counters, name):.0%}" for name in ("idle", "nice", "softirq", "steal"))
    cores = {name[4:]: used / seconds for name, used in observed.usage.sums.items() if name.startswith("cpu:")}
    busy = (cpu - sum(counters[f"cpu_{name}"] for name in ("idle", "iowait", "steal"))) / seconds
    cores["outside Kestrel"] = busy - sum(cores.values())
    packets, traffic, written, flushes = (counters[k] / seconds for k in ("packets", "bytes", "written", "flushes"))
    return (
        f"  {observed.host}: {shares}; a second: {packets:.0f} packets, {traffic / 1e6:.0f} MB sent and received, "
        f"{written / 1e6:.0f} MB written, {flushes:.0f} flushes; cores: "
        + " ".join(f"{kind} {used:.2f}" for kind, used in sorted(cores.items()) if used >= 0.02)
    )


def node_lines(observed: Observed, status: dict) -> Iterator[str]:
    roles = defaultdict(list)
    for partition in status.get("partitions", ()):
        for log in partition, *partition.get("stripes", ()):
            name = f"{partition['partition']}{'s' * (log is not partition)}"
            for replica in log["replicas"]:
                roles[replica["state"], replica["node"]].append(name)
    for node in sorted({used.node for used in observed.processes} - {""}):
        own = (used for used in observed.processes if used.node == node and used.cores >= 0.02)
        held = (f"{state} of {','.join(logs)}" for (state, name), logs in sorted(roles.items()) if name == node)
        yield f"    {node}: {' '.join(f'{used.kind} {used.cores:.2f}' for used in own)}; {'; '.join(held)}"


def read_status(paths: list[Path]) -> dict:
    with suppress(StopIteration, ValueError):
        return json.loads(next(path for path in paths if path.suffix == ".status").read_bytes())
    return {}


def report(args: argparse.Namespace) -> None:
    runs = defaultdict(list)
    for path in (path for folder in args.folders for path in sorted(folder.glob(f"{args.runs}/*"))):
        runs[path.parent.name].append(path)
    for name, paths in sorted(runs.items()):
        results = [read_file(path, Result) for path in paths if path.suffix == ".result"]
        machines = [read_observed(p) for p in paths if p.suffix == ".observed"]
        if not results or len(results) < results[0].shards:
            print(f"{name}: NO SCORE: only {len(results)} generators finished")
            continue
        measures, ledgers = merge(results)
        for observed in machines:
            measures.merge(observed.usage)
        load = msgspec.structs.replace(results[0].plan.load, faults=machines[0].faults if machines else ())
        figures = figures_of(msgspec.structs.replace(results[0].plan, load=load), measures, ledgers)
        print(json.dumps({"run": name, **figures}) if args.json else f"{name}: {summary(figures)}")
        if args.metrics:
            risen = sum((Counter(observed.metrics) for observed in machines), Counter())
            print(*(f"  {line}" for line in scrapes.lines(risen, args.metrics)), sep="\n")
        for observed in machines if args.machines else ():
            print(machine_line(observed, load.duration), *node_lines(observed, read_status(paths)), sep="\n")
        if args.where:
            traces = where.Traces(machines, results[0].plan.start)
            print(*where.tables(traces), "", *where.seconds(traces, figures), sep="\n")
        if args.profile:
            chosen = [used for each in machines for used in each.processes if re.fullmatch(args.profile, used.name)]
            print(*(f"  {line}" for line in profiles.lines(chosen)), sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run")
    run.set_defaults(command=follow)
    run.add_argument("schedule", type=Path)
    run.add_argument("--host", required=True, help="this machine, as the schedule names it")
    run.add_argument("--data", type=Path, required=True, help="each run's data is deleted afterwards")
    run.add_argument("--out", type=Path, required=True)
    once = commands.add_parser("certify")
    once.set_defaults(command=certify)
    once.add_argument("schedule", type=Path)
    show = commands.add_parser("report")
    show.set_defaults(command=report)
    show.add_argument("folders", type=Path, nargs="+")
    show.add_argument("--runs", default="*", help="a pattern for their names")
    show.add_argument("--machines", action="store_true", help="add a line for each machine")
    show.add_argument("--metrics", metavar="PATTERN", help="add the nodes' metrics that match, such as wait|refus")
    show.add_argument("--profile", metavar="PATTERN", help="add the mean profile of processes such as 'k1-0 node'")
    show.add_argument("--where", action="store_true", help="add tables of where the time went, for a profiled run")
    show.add_argument("--json", action="store_true")
    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
