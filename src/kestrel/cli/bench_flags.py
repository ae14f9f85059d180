"""The flags of `kestrel bench`. Later versions are measured against earlier ones, so none may change its meaning."""

import argparse
import math
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from kestrel.bench import plan
from kestrel.bench.events import Shape
from kestrel.bench.faults import ZONES
from kestrel.bench.runner import Options
from kestrel.errors import Invalid
from kestrel.limits import BODY_BYTES
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.times import format_duration, parse_duration, parse_time

_HISTORY_S = 25
"""The default history holds as many events as this many seconds of the load."""


def _within(low: float, high: float = math.inf, whole: bool = False) -> Callable[[str], float]:
    def number(text: str) -> float:
        value = float(text)
        if not (math.isfinite(value) and low <= value <= high) or (whole and not value.is_integer()):
            limits = f"at least {low:g}" if high == math.inf else f"from {low:g} to {high:g}"
            raise argparse.ArgumentTypeError(f"{text} is not a {'whole ' * whole}number {limits}")
        return int(value) if whole else value

    return number


def _seconds(text: str) -> float:
    try:
        return parse_duration(f"{text}s" if text.isdigit() else text) / 1000
    except Invalid as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _shard(text: str) -> tuple[int, int]:
    index, _, total = text.partition("/")
    if not (index.isdigit() and total.isdigit() and int(index) < int(total)):
        raise argparse.ArgumentTypeError(f"{text} is not a shard; the first of four is 0/4 and the last 3/4")
    return int(index), int(total)


def _list_of(what: str, known: tuple[str, ...]) -> Callable[[str], tuple[str, ...]]:
    def parse(text: str) -> tuple[str, ...]:
        if not set(names := tuple(text.split(","))) <= set(known):
            raise argparse.ArgumentTypeError(f"{text} is not a list of {what}; choose from {', '.join(known)}")
        return names

    return parse


def add_flags(parser: argparse.ArgumentParser) -> None:
    count, positive, share = _within(0, whole=True), _within(1, whole=True), _within(0, 1)
    floods, faults = get_args(plan.Flood), get_args(plan.Fault)

    add = parser.add_argument_group("the load").add_argument
    add("--scale", type=_within(1e-4), default=1.0, help="1 is 400,000 events/s, and 3 the peak (default: 1)")
    add("--duration", type=_seconds, default="90s", help="the measured time (default: %(default)s)")
    add("--warm-up", type=_seconds, default="10s", help="load before the measured time (default: %(default)s)")
    add("--settle", type=_seconds, help="the longest wait after it (default: 2m, plus lateness and ahead)")
    add("--seed", type=int, help="default: a new one")
    add("--rate", type=_within(1), help="events a second, in place of what --scale gives")
    add("--senders", type=positive, help="connections, likewise")
    add("--streams", type=count, help="open streams, likewise")
    add("--queries", type=_within(0), help="range queries a second, likewise")
    add("--history", type=count, metavar="N", help=f"events to seed, such as 1e9 (default: {_HISTORY_S} s of the load)")
    add("--history-days", type=_within(0.001), default=90, metavar="DAYS", help="over which they lie (default: 90)")
    add("--no-replay", action="store_true", help="run no replay, for comparison")
    add("--change-rules", type=_seconds, metavar="EVERY", help="put other rules in force this often, and time that")
    add("--processes", type=positive, help="generator processes (default: by the load)")

    add = parser.add_argument_group("more readers").add_argument
    add("--dashboards", choices=get_args(plan.Polling), help="12,000 dashboards that each stream and poll")
    add("--polls", type=_within(1), help="polls a second (default: two for each dashboard, or 0.2 for an hour)")
    add("--revalidate", action="store_true", help="polls take gzip, and send If-None-Match")
    add("--large", type=_within(100, 1e6, whole=True), metavar="N", help="add an advertiser with N active campaigns")
    add("--flood", type=_list_of("floods", floods), default=(), metavar="LIST", help=f"in turn: {','.join(floods)}")
    add("--flood-clients", type=positive, default=0, metavar="N", help="in place of each flood's own number")

    add = parser.add_argument_group("other shapes of traffic").add_argument
    add("--batch", type=_within(1, 50_000), metavar="N", help="events in a request (default: 33 at scale 1)")
    add("--advertisers", type=_within(1, 100_000, whole=True), default=12_000, metavar="N", help="default: 12000")
    add("--campaigns", type=_within(1, 1e7, whole=True), metavar="N", help="default: ten for each advertiser")
    add("--zipf", type=_within(0, 4), default=1.0, help="the exponent of the skew (default: 1)")
    add("--whale", type=share, default=0.0, metavar="SHARE", help="of the events, moved to one advertiser")
    add("--whale-moves", type=_seconds, default=0, metavar="EVERY", help="how often another advertiser is the whale")
    add("--step", type=_within(0), default=0.0, metavar="RATE", help="more events a second, all on one campaign")
    add("--step-at", type=_seconds, default="10s", metavar="AFTER", help="when those begin (default: %(default)s)")
    add("--clicks", type=share, default=0.02, metavar="SHARE", help="default: 0.02")
    add("--ids", choices=("uuid", "long", "numeric"), default="uuid", help="long ids have 128 bytes")
    add("--extra-bytes", type=_within(0, 60_000, whole=True), default=0, metavar="N", help="of unknown fields")
    add("--resent", type=_within(0), default=0.01, metavar="COPIES", help="of each request (default: 0.01)")
    add("--late", type=share, default=0.01, metavar="SHARE", help="late within lateness (default: 0.01)")
    add("--too-late", type=share, default=0.0001, metavar="SHARE", help="for closed windows (default: 0.0001)")
    add("--too-late-by", type=_seconds, default="2m", metavar="UP_TO", help="default: %(default)s")
    add("--give-up", type=_seconds, default="20s", metavar="AGE", help="drop refused events (default: %(default)s)")

    add = parser.add_argument_group("the cluster that it starts").add_argument
    add("--dir", type=Path, help="keep it here, or reuse it and its history (default: a temporary folder)")
    add("--nodes", type=positive, help="default: three for each 200,000 events/s")
    add("--partitions", type=positive, help="default: that of `kestrel up`")
    add("--port", type=positive, default=13500, help="the first port (default: %(default)s)")
    add("--tls", action="store_true", help="for clients and peers; with --url, give https:// and KESTREL_CA_FILE")
    add("--etcd", metavar="URLS", help="as for `kestrel up`")
    add("--lateness", type=_seconds, default="10s", help="with --url, give the cluster's (default: %(default)s)")
    add("--ahead", type=_seconds, default="5s", help="likewise (default: %(default)s)")
    add("--dedup-window", type=_seconds, help="default: that of `kestrel up`")
    add("--default-windows", action="store_true", help="the lateness and ahead of `kestrel up`, for a long run")
    add("--kill-at", type=_seconds, metavar="AFTER", help="kill a node this far into the measured time")
    add("--kill-node", type=count, default=0, metavar="I", help="which one (default: 0)")
    add("--faults", type=_list_of("faults", faults), default=(), metavar="LIST", help=f"in turn: {','.join(faults)}")
    add("--no-restart", action="store_true", help="leave it dead")

    add = parser.add_argument_group("an existing cluster, and several machines").add_argument
    add("--url", action="append", help="gateways, with commas or repeated; KESTREL_TOKEN holds an admin token")
    add("--pid", type=positive, action="append", default=[], help="a process tree here whose CPU and memory count")
    add("--shard", type=_shard, default=(0, 1), metavar="I/N", help="send this part of the load, counting from 0")
    add("--start-at", metavar="TIME", help="of the measured time: RFC 3339, epoch ms or now (default: a whole minute)")
    add("--result", type=Path, metavar="FILE", help="write the result here, for --merge")
    add("--merge", type=Path, nargs="+", metavar="FILE", help="check and report the results of all shards")

    parser.add_argument("--json", action="store_true", help="print the figures as one line of JSON")


def _load(args: argparse.Namespace) -> plan.Load:
    # Past the standard load the same servers send larger requests, as at a real peak.
    below, above = min(args.scale, 1), max(args.scale - 1, 0)
    rate = args.rate or round(plan.STANDARD_RATE * args.scale)
    # Small requests need more connections, or the wait for a free one would be all that is measured.
    needed = min(plan.STANDARD_SENDERS, rate / args.batch / plan.REQUESTS_PER_SENDER) if args.batch else 0
    senders = args.senders or math.ceil(max(plan.STANDARD_SENDERS * below, needed))
    streams = math.ceil(plan.STANDARD_STREAMS * below + plan.STREAMS_PER_EXTRA_SCALE * above)
    dashboards = math.ceil(plan.BUSY_DASHBOARDS * below) if args.dashboards else 0
    campaigns = args.campaigns or 10 * args.advertisers
    lateness, ahead = args.lateness, args.ahead
    if args.default_windows:
        lateness, ahead = Settings().lateness_ms / 1000, Settings().ahead_ms / 1000
    whale_moves_ms = round(args.whale_moves * 1000)
    return plan.Load(
        Shape(
            args.advertisers, campaigns, args.zipf, args.clicks, args.whale, whale_moves_ms, args.ids, args.extra_bytes
        ),
        rate=rate,
        requests=rate / args.batch if args.batch else min(rate, senders * plan.REQUESTS_PER_SENDER),
        senders=senders,
        streams=max(streams, dashboards) if args.streams is None else args.streams,
        queries=plan.STANDARD_QUERIES * below if args.queries is None else args.queries,
        resent=args.resent,
        late=args.late,
        too_late=args.too_late,
        too_late_by=args.too_late_by,
        give_up=args.give_up,
        lateness=lateness,
        ahead=ahead,
        warm_up=args.warm_up,
        duration=args.duration,
        settle=120 + lateness + ahead if args.settle is None else args.settle,
        dashboards=dashboards,
        polls=args.polls or dashboards * (0.2 if args.dashboards == "hour" else 2),
        polling=args.dashboards or "spread",
        revalidate=args.revalidate,
        large_campaigns=args.large or (plan.LARGE_CAMPAIGNS if "large" in args.flood else 0),
        floods=args.flood,
        flood_clients=args.flood_clients,
        faults=args.faults,
        step=args.step,
        step_at=args.step_at if args.step else 0.0,
    )


def nodes_for(args: argparse.Namespace, load: plan.Load) -> int:
    """A node has one core for its live work, so a larger load needs more of them."""
    return int(args.nodes or 3 * math.ceil((load.rate + load.step) / 200_000))


def _check(args: argparse.Namespace, load: plan.Load) -> None:
    sharded = args.shard[1] > 1
    mistakes = {
        "--duration must be at least 1s": load.duration < 1,
        "--campaigns must be at least --advertisers": load.shape.campaigns < load.shape.advertisers,
        "--seed must be from 0 to 2^63 - 1": args.seed is not None and not 0 <= args.seed < 2**63,
        f"a request would exceed {BODY_BYTES // 2**20} MiB; give a smaller --batch or more --senders": (
            load.rate / load.requests * (load.shape.extra_bytes + (440 if args.ids == "long" else 320)) > BODY_BYTES
        ),
        "--dir, --kill-at and --faults are for a cluster that the benchmark starts, and can't go with --url": (
            args.url and (args.dir or args.kill_at is not None or args.faults)
        ),
        "with --tls, each --url must begin with https://": args.tls and "http://" in "".join(args.url or ()),
        "give either --kill-at or --faults": args.faults and args.kill_at is not None,
        "--polls and --revalidate go with --dashboards": (args.polls or args.revalidate) and not args.dashboards,
        "--duration must give each of several floods a multiple of 10s, and be 5m at most": (
            len(load.floods) > 1 and (load.turn % 10 or load.duration > 300)
        ),
        "--step-at must be within --duration": load.step_at >= load.duration,
        "--pid goes with --url": args.pid and not args.url,
        "--kill-at must be within --duration": args.kill_at is not None and args.kill_at >= load.duration,
        "--kill-node counts from 0, and must be less than --nodes": args.kill_node >= nodes_for(args, load),
        "--shard needs --url, --result, and the same --seed and --start-at time on every machine": (
            sharded and not (args.url and args.result and args.seed is not None and args.start_at not in (None, "now"))
        ),
    }
    for message, made in mistakes.items():
        if made:
            raise Invalid(message)


def options_of(args: argparse.Namespace) -> Options:
    load = _load(args)
    _check(args, load)
    shard, shards = args.shard
    start_at = args.start_at and (0.0 if args.start_at == "now" else parse_time(args.start_at, "--start-at") / 1000)
    return Options(
        load,
        seed=secrets.randbits(48) if args.seed is None else args.seed,
        processes=args.processes or load.processes_needed(shards),
        history=round(load.rate * _HISTORY_S) if args.history is None else args.history,
        history_minutes=round(args.history_days * DAY_MINUTES),
        replay=not args.no_replay,
        rules_every=args.change_rules,
        start_at=start_at,
        shard=shard,
        shards=shards,
        kill_at=args.kill_at,
        kill_node=args.kill_node,
        pids=args.pid,
    )


def flags_for_up(args: argparse.Namespace, load: plan.Load) -> list[str]:
    retention = max(Settings().retention_ms / 1000, (args.history_days + 10) * 86_400)
    durations = {
        "lateness": load.lateness,
        "ahead": load.ahead,
        "dedup-window": args.dedup_window,
        "retention": retention,
    }
    values = {"nodes": nodes_for(args, load), "port": args.port, "partitions": args.partitions, "etcd": args.etcd}
    values |= {"zones": ZONES if "zone" in load.faults else None}
    values |= {name: format_duration(round(s * 1000)) for name, s in durations.items() if s is not None}
    flags = [f"--{name}={value}" for name, value in values.items() if value is not None]
    return [*flags, "--no-restart"] if args.no_restart else flags
