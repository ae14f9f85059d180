"""A log of 0.3.0 may hold an event on which a plugin's definition fails, and which no leader has tried."""

import contextlib

from tests.cluster import event
from tests.known_bugs.clusters import order
from tests.known_bugs.expecting import known_bug, require, within

PLUGIN = """
import os, time
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

@version(2)
class Hanging(AsLogged):
    def blocked(self, events):
        if os.environ.get("HANGS") and "odd" in events.text("publisher").to_arrow().to_pylist():
            time.sleep(600)
        return super().blocked(events)
"""


@known_bug("folds take every logged event for tried")
def test_a_cluster_saves_beside_an_untried_event(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "hanging.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "hanging")
    cluster = start_cluster("--partitions", "1")
    order(cluster, definition=2)
    assert within(30, lambda: cluster.send([event("e1", publisher="odd")]).status == 200)

    def saves():
        with contextlib.suppress(OSError):
            return cluster.send([event("e2")], timeout=2).status == 200

    try:
        cluster.restart(0, 1, 2, env={"HANGS": "1"})
        is_free = within(20, saves)
    finally:
        cluster.kill(0, 1, 2)
    require(is_free, "no event can be saved")
