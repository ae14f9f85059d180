"""Runs any test of a real cluster with all partitions spread: `python -m pytest -p tests.spread tests/billing`.

Tests that count files give their events ids from `in_first_share`.
`tests/spread.txt` lists the tests of backups, drains, lost files and lost disks: pass it as `@tests/spread.txt`.
"""

import os
from itertools import count

import pyarrow as pa
import pytest

from kestrel.counting.routing import share_indexes
from kestrel.counting.text import Text
from kestrel.names import partition_of
from tests.cluster import Cluster, wait_until

LOGS = 2
EXCUSED = {
    "tests/backup/test_during_an_upgrade.py": "its nodes run the previous release",
    "acknowledged[before the takeover]": "it looks for the home's problem, and status rightly names the stripe",
}
ONLY_THE_FIRST = "test_one_unavailable_partition_leaves_gateways_ready"
"""It stops two replicas of the first partition, and needs the second to go on. That one's stripes could lie on them."""


def pytest_collection_modifyitems(items):
    for test in items:
        for part, reason in EXCUSED.items():
            if part in test.nodeid:
                test.add_marker(pytest.mark.skip(reason=reason))


@pytest.fixture(scope="session", autouse=True)
def spread_every_partition():
    start = Cluster.start

    def start_spread(cluster, *flags, **options):
        is_new = cluster.up is None and not (cluster.dir / "logs").exists()
        start(cluster, *flags, **options)
        if is_new and "--restoring" not in (*cluster._flags, *flags):
            spread(cluster)
        return cluster

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Cluster, "start", start_spread)
        yield


def spread(cluster):
    partitions = len(cluster.status()["partitions"])
    wanted = 1 if ONLY_THE_FIRST in os.environ["PYTEST_CURRENT_TEST"] else partitions
    for number in range(wanted):
        advertiser = next(name for name in map(str, count()) if partition_of(name, partitions) == number)
        assert cluster.post("/v1/spread", {"advertiser": advertiser, "over": LOGS}).status < 300
    wait_until(
        lambda: all(each["logs"] == LOGS for each in cluster.status()["partitions"][:wanted]), "the stripes to open"
    )
    cluster.wait_healthy()


def in_first_share(name):
    """An id that begins with the name. Such impressions lie in the same archives, on one log or on `LOGS`."""
    ids = [f"{name}-{number}" for number in range(64)]
    return ids[share_indexes(Text.from_arrow(pa.array(ids)), LOGS).tolist().index(0)]
