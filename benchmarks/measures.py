"""What sums and views cost: `kestrel bench` on a new cluster, with events that have a price and three more fields.

    python benchmarks/measures.py none|sum|views|unique [FLAGS OF KESTREL BENCH]

`none` declares nothing, and is the control. `views` has a sum and two views of a few hundred keys. `unique` has a view
in which nearly every event has a key of its own.
"""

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
    flags = "--lateness", "10s", "--ahead", "5s"
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder, Cluster(Path(folder), *flags, nodes=6) as cluster:
        if declared := DECLARED[sys.argv[1]]:
            cluster.cli("replay", *declared, "--from", "91d", "--yes").check_returncode()
        os.environ["KESTREL_TOKEN"] = cluster.admin_token
        nodes = [f"--pid={cluster.pid(node)}" for node in range(len(cluster.gateways))]
        return kestrel(["bench", "--url", ",".join(cluster.gateways), *nodes, *flags, *sys.argv[2:]])


if __name__ == "__main__":
    sys.exit(main())
