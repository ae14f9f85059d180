"""Check Kestrel's promises from outside, while nodes fail.

python -m checks.history --seed 1                       a local cluster, with seeded faults
python -m checks.history --url http://a:7400,http://b:7400   a running cluster; needs an admin KESTREL_TOKEN
python -m checks.history --recheck history.record       check a saved record again
"""

import argparse
import asyncio
import gc
import os
import resource
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

from .crowd import CROWD
from .disasters import DISASTERS, ETCD_DISASTERS, RULE_DISASTERS, THREE_NODE_DISASTERS
from .faults import ETCD_FAULTS, NODE_FAULTS, ZONE_FAULTS
from .local import PORTS, Local, enter_namespaces
from .machines import ETCD_MACHINE_FAULTS, MACHINE_FAULTS, Machines
from .parts import BUCKET_FAULTS, PART_FAULTS
from .record import Record
from .run import Plan, run, say
from .senders import REQUESTS_PER_S
from .spreading import RESIZE_FAULTS, Spreading, SpreadUpgrade
from .strains import STRAINS
from .surges import Surger, Surges
from .upgrade import Upgrade
from .verdict import check, report

LEAST_REFERRED = 100


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m checks.history", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--duration", type=float, default=240, help="seconds of load (default 240)")
    add("--rate", type=int, default=3000, help="events a second (default 3000)")
    add("--requests", type=int, default=REQUESTS_PER_S, help=f"requests a second (default {REQUESTS_PER_S})")
    add("--advertisers", type=int, help="default: 4 for each partition, and at least 24")
    add("--readers", type=int, default=6, help="polling readers, and as many streams (default 6)")
    add("--crowd", type=int, default=0, help=f"idle streams at each gateway; {CROWD} make it start more processes")
    add("--pollers", type=int, default=0, help="dashboards that each repeat one poll, all at once, every second")
    add("--senders", type=int, help="at most so many requests are under way, and no connection is held idle")
    add("--bulky", action="store_true", help="give every 23rd event an unknown field of up to 12 kB")
    add("--plain", action="store_true", help="declare no types, sums or views, as most clusters don't")
    add("--settle", type=float, default=120, help="seconds allowed for finishing, once the last window can close")
    add("--record", type=Path, help="where to save the record (default: a temporary folder, if the run fails)")
    add("--recheck", type=Path, metavar="RECORD")
    add = parser.add_argument_group("a running cluster").add_argument
    add("--url", nargs="+", action="extend", help="gateways, with spaces or commas between them")
    add("--clock-error", type=float, metavar="MS", help="how far good clocks may differ (default 250; locally 10)")
    add("--may-wait", action="store_true", help="some partitions may stay unavailable")
    add = parser.add_argument_group("a local cluster").add_argument
    add("--nodes", type=int, default=3)
    add("--zones", type=int, default=0)
    add("--partitions", type=int, help="default: as for `kestrel up`")
    add("--etcd", action="store_true", help="start and fail a real etcd")
    add("--bucket", action="store_true", help="start and fail a bucket, and two spare history nodes")
    add("--tls", action="store_true", help="give the nodes certificates, for clients and peers")
    add("--machines", action="store_true", help="give each node a disk and links that can fail; needs root")
    add("--spread", action="store_true", help="spread every partition, and change its number of logs during faults")
    add("--surge", type=int, metavar="RATE", help="before each fault, overload a partition with so many events/s")
    add("--referrals", choices=["always", "busy"], help="when leaders send streams to standbys; some must be sent")
    add("--port", type=int, default=14000, help=f"the first of {PORTS} (default 14000)")
    add("--keep", action="store_true", help="keep the cluster's folder, also if the run passes")
    add("--python", default=sys.executable, help="an interpreter that has the Kestrel to be checked")
    add(
        "--upgrade-from",
        metavar="PYTHON",
        type=os.path.abspath,
        help="begin with this interpreter's Kestrel, and upgrade under the load",
    )
    add("--finishing", choices=["kill", "kill-all", "power-cut"], help="what happens at each step of finishing")
    names = NODE_FAULTS + PART_FAULTS + ZONE_FAULTS + ETCD_FAULTS + BUCKET_FAULTS + MACHINE_FAULTS + ETCD_MACHINE_FAULTS
    names += RESIZE_FAULTS + STRAINS + DISASTERS + THREE_NODE_DISASTERS + ETCD_DISASTERS
    add(
        "--faults",
        help=f"'none', 'all', 'parts', 'bucket', 'machines', 'strains', 'disasters', or some of {', '.join(names)}",
    )
    options = parser.parse_args()
    possible = NODE_FAULTS + PART_FAULTS + ZONE_FAULTS * (options.zones >= 3) + ETCD_FAULTS * options.etcd
    machines = MACHINE_FAULTS + ETCD_MACHINE_FAULTS * options.etcd
    possible += BUCKET_FAULTS * options.bucket + machines * options.machines
    disasters = DISASTERS + THREE_NODE_DISASTERS * (options.nodes == 3) + ETCD_DISASTERS * options.etcd
    groups = {"": possible, "none": [], "parts": PART_FAULTS, "bucket": BUCKET_FAULTS, "disasters": disasters}
    groups |= {"machines": machines, "strains": STRAINS, "all": possible + STRAINS}
    options.faults = [kind for word in (options.faults or "").split(",") for kind in groups.get(word, [word])]
    if unknown := set(options.faults) - {*possible, *STRAINS, *disasters, *RESIZE_FAULTS * options.spread}:
        needs = "--etcd, --bucket, --machines, --spread, --zones 3 or --nodes 3"
        parser.error(f"{', '.join(unknown)}: no such fault, or it needs {needs}")
    if {"metadata-emptied", "metadata-outdated"} & {*options.faults} and (
        added := {"add-and-drain", "replace", "lose-machine"} & {*options.faults}
    ):
        parser.error(f"{', '.join(added)}: `kestrel up --recover-metadata` would not know the added nodes")
    if (options.bucket or options.tls or options.machines) and set(options.faults) & set(disasters):
        parser.error("--bucket, --tls and --machines can't be mixed with disasters")
    if options.url and (options.spread or options.machines or options.referrals):
        parser.error("--spread, --machines and --referrals can't be mixed with --url")
    if options.surge and (options.spread or options.upgrade_from or (options.nodes <= 3 and not options.url)):
        parser.error("--surge needs --url or --nodes 4 or more, and can't be mixed with --spread or --upgrade-from")
    if options.referrals and options.bucket:
        parser.error("--referrals can't be mixed with --bucket")
    if options.requests < 1:
        parser.error("--requests must be at least 1")
    if options.url and not os.environ.get("KESTREL_TOKEN"):
        parser.error("--url needs an admin token in KESTREL_TOKEN")
    return options


async def _record(options: argparse.Namespace, folder: Path) -> Record:
    if task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    error = options.clock_error if options.clock_error is not None else 250 if options.url else 10
    load = options.seed, options.duration, options.rate, options.requests, options.advertisers, options.readers
    trap = not options.url and any(kind in RULE_DISASTERS for kind in options.faults)
    crowds = options.crowd, options.pollers, options.senders
    plan = Plan(
        *load, options.settle, error, options.may_wait, trap, options.python, *crowds, options.bulky, options.plain
    )
    if options.url:
        urls = [url.rstrip("/") for each in options.url for url in each.split(",") if url]
        surges = (lambda record, ways, *_: Surger(record, ways, options.surge).run()) if options.surge else None
        return await run(urls, os.environ["KESTREL_TOKEN"], plan, surges)
    python = options.upgrade_from or options.python
    cluster = Local(folder / "cluster", options.port, python, trap, options.bucket, options.machines)
    tally = cluster.count_referrals(options.referrals) if options.referrals else None
    say(f"starting a cluster in {cluster.folder}")
    try:
        await cluster.start(options.nodes, options.zones, options.etcd, options.partitions)
        if options.tls:
            await cluster.secure()
        upgrading = SpreadUpgrade if options.spread else Upgrade
        upgrade = partial(upgrading, python=options.python, finishing=options.finishing)
        faults = upgrade if options.upgrade_from else Spreading if options.spread else Machines
        inject = partial(Surges, rate=options.surge) if options.surge else faults
        record = await run(cluster.urls, cluster.token, plan, lambda *it: inject(cluster, options.faults, *it).run())
        came = {fault.what.split()[0].rstrip(":") for fault in record.faults}
        if unreached := sorted({*options.faults} - came):
            say(f"the load ended before these faults came: {', '.join(unreached)}")
        ended = [node for node in cluster.nodes + cluster.spares if not node.running]
        record.troubles += [("recovery", f"{node.name} ended by itself") for node in ended]
        if options.crowd >= CROWD and cluster.most_serving < 2:
            record.troubles.append(("substance", "no fault met a gateway with several serving processes"))
        if cluster.bucket and not cluster.bucket.reads.total():
            record.troubles.append(("substance", "nothing was read from the bucket"))
        if tally:
            say(f"standbys sent {(referred := tally.stat().st_size):,} updates of counts")
            if referred < LEAST_REFERRED:
                record.troubles.append(("substance", f"standbys sent only {referred} updates of counts"))
        return record
    finally:
        await cluster.stop()


def main() -> int:
    options = _arguments()
    if options.machines:
        enter_namespaces()
    gc.set_threshold(100_000, 50, 1000)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if options.recheck:
        record = Record.load(options.recheck)
        findings = check(record)
    else:
        folder = Path(tempfile.mkdtemp(prefix="kestrel-history-"))
        try:
            record = asyncio.run(_record(options, folder))
        except ConnectionError as error:
            print(f"FAIL: {error}")
            return 1
        record.save(options.record or folder / "history.record")
        findings = check(record)
        if findings.violations or options.keep:
            say(f"kept {folder}")
        else:
            shutil.rmtree(folder)
    print(report(record, findings))
    return 1 if findings.violations else 0


if __name__ == "__main__":
    sys.exit(main())
