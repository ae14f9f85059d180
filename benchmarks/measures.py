"""What sums and views cost: `kestrel bench` on a new cluster, with events that have a price and three more fields.

    python benchmarks/measures.py none|sum|views|unique [--sixth] [FLAGS OF KESTREL BENCH]

`none` declares nothing, and is the control. `views` has a sum and two views of a few hundred keys. `unique` has a view
in which nearly every event has a key of its own. `--sixth` runs one of the six partitions with its share of the load,
which needs about two cores.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))

from kestrel.bench.events import EventSource, Zipf
from kestrel.cli.main import main as kestrel
from tests.cluster import Cluster

SUM = ["--sum", "impression=price"]
DECLARED = {
    "none": [],
    "sum": SUM,
    "views": [*SUM, "--view", "geo=country,device", "--view", "ads=creative"],
    "unique": ["--view", "each=publisher,server"],
}
SIXTH = "--scale", str(1 / 6), "--advertisers", "2000"
AUDITED = "a20", "a60", "a1500"
"""`kestrel bench` checks the four counts. These advertisers' sums and views are recounted too."""
_COUNTRIES, _CREATIVES = Zipf(100, 1.0), Zipf(300, 1.0)


def ending(source: EventSource) -> str:
    rng = source.rng
    country, creative = (int(each.draw(rng, 1)[0]) for each in (_COUNTRIES, _CREATIVES))
    device = rng.choice(["phone", "desktop", "tablet"])
    return (
        f'","price":{rng.integers(10, 3000) / 100},"country":"c{country}","device":"{device}","creative":{creative}}}\n'
    )


EventSource._ending = ending  # type: ignore[method-assign, assignment]  # The generators import this file too.


def main() -> int:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("mode", choices=DECLARED)
    parser.add_argument("--sixth", action="store_true")
    parser.add_argument("--lateness", default="10s")
    args, load = parser.parse_known_args()
    flags = "--lateness", args.lateness, "--ahead", "5s"
    partitions, nodes, load = ("1", 3, [*SIXTH, *load]) if args.sixth else ("6", 6, load)
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as folder,
        Cluster(Path(folder), *flags, "--partitions", partitions, nodes=nodes) as cluster,
    ):
        if declared := DECLARED[args.mode]:
            cluster.cli("replay", *declared, "--from", "91d", "--yes").check_returncode()
        os.environ["KESTREL_TOKEN"] = cluster.admin_token
        pids = [f"--pid={cluster.pid(node)}" for node in range(len(cluster.gateways))]
        failed = kestrel(["bench", "--url", ",".join(cluster.gateways), *pids, *flags, *load])
        if problems := cluster.status()["problems"]:
            print("status reports:", problems)
        return max(failed, *(kestrel(["audit", name, "--from", "1h", "--dir", str(cluster.dir)]) for name in AUDITED))


if __name__ == "__main__":
    sys.exit(main())
