"""The worker that tries live events opens a plugin only when the first event needs it."""

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import order
from tests.known_bugs.expecting import known_bug, require

GATED = """
import os, pathlib
import pyarrow.compute as pc
from kestrel.counting.custom import rule

def load(gate):
    if pathlib.Path("/proc/self/comm").read_text().strip() == "kestrel-rules":
        pathlib.Path(f"{gate}.began.{os.getpid()}").touch()

@rule("gated", fields={"user": str}, open=load)
def is_listed(events, gate):
    return pc.equal(events["user"], "bot")
"""


@known_bug("a new leader's worker has yet to open the plugin", strict=False)
def test_no_event_waits_for_an_open_hook_after_a_takeover(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "gated.py").write_text(GATED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "gated")
    cluster, gate = start_cluster("--partitions", "1"), tmp_path / "gate"
    order(cluster, rules={"custom": {"gated": {"gate": str(gate)}}})
    wait_until(lambda: cluster.send([event("e1")]).status == 200, "an event")
    for mark in tmp_path.glob("gate.began.*"):
        mark.unlink()
    cluster.kill(leader := cluster.leader(0))
    wait_until(lambda: cluster.send([event("e2")], node=int(leader == "n0")).status == 200, "another event")
    require(not any(tmp_path.glob("gate.began.*")), "the hook ran between the takeover and the first event")
