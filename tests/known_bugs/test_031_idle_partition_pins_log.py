"""After lateness is raised, an idle partition keeps the whole log on disk."""

import os
import time

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import with_startup_code
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save

SMALL_FILES = """
from kestrel.storage.wal import Wal
Wal.__init__.__defaults__ = (64 << 10,)
"""


@known_bug("an idle partition takes no step until a window closes")
def test_an_archived_log_is_deleted_beside_an_idle_partition(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "2", "--lateness", "5s")
    cluster.restart(0, env=with_startup_code(tmp_path, SMALL_FILES))
    cluster.wait_healthy()
    assert cluster.cli("cluster", "set", "--lateness", "2h").returncode == 0

    def files():
        return len(list(cluster.node_dir(0).glob("log/*.wal")))

    for number in range(20):
        save(cluster, [event(f"{number}-{n}", padding=os.urandom(4000).hex()) for n in range(20)])
        time.sleep(0.3)
    wait_until(
        lambda: not any(each["unarchived_bytes"] for each in cluster.status()["partitions"]), "the archives", 120
    )
    require(within(35, lambda: files() < 6), f"{files()} files of the log are kept, with nothing unarchived")
