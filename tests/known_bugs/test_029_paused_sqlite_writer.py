"""Under SQLite, a node that is paused in a write blocks every takeover."""

import signal

import psutil

from tests.cluster import Cluster, event, wait_until
from tests.known_bugs.clusters import QUICK, with_startup_code
from tests.known_bugs.expecting import known_bug, require, within

PAUSES_IN_A_WRITE = """
import os, signal, sqlite3
def pause(*_):
    store = sqlite3.connect(os.environ["STORE"], timeout=60, isolation_level=None)
    store.execute("BEGIN IMMEDIATE")
    os.kill(os.getpid(), signal.SIGSTOP)
signal.signal(signal.SIGUSR2, pause)
"""


@known_bug("the paused node keeps SQLite's write lock", strict=False)  # The lead may move just before.
def test_a_leader_that_is_paused_in_a_write_is_taken_over(start_cluster, tmp_path, monkeypatch):
    store = tmp_path / "data" / "meta.sqlite"
    for name, value in (with_startup_code(tmp_path, PAUSES_IN_A_WRITE) | {"STORE": str(store)}).items():
        monkeypatch.setenv(name, value)
    with Cluster(store.parent, *QUICK) as cluster:
        cluster.wait_healthy()
        leader = psutil.Process(cluster.pid(cluster.leader(0)))
        leader.send_signal(signal.SIGUSR2)
        wait_until(lambda: leader.status() == psutil.STATUS_STOPPED, "the pause")
        saves = within(8, lambda: cluster.send([event("e1")]).status in (200, 202))
        leader.kill()
    require(saves, "nobody has taken over after 8 s")
