"""One event on which the `identity` of a plugin's definition hangs stops all saving."""

import contextlib
import time

from kestrel.counting.decode import partition_of
from tests.cluster import event
from tests.known_bugs.clusters import order
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save

PLUGIN = """
import time
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

@version(2)
class Hanging(AsLogged):
    @staticmethod
    def identity(events):
        if "odd" in events.text("publisher").to_arrow().to_pylist():
            time.sleep(600)
        return events.text("id")
"""


@known_bug("identities are not screened")
def test_other_partitions_save_beside_an_event_that_hangs(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "hanging.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "hanging")
    cluster = start_cluster()
    order(cluster, definition=2)
    others = [event("e1", f"a{n}") for n in range(60) if partition_of(f"a{n}", 6) != partition_of("acme", 6)]
    save(cluster, others)
    try:
        with contextlib.suppress(TimeoutError):
            while cluster.send([event("e1", "acme", publisher="odd")], timeout=3).status == 429:
                time.sleep(0.1)
        time.sleep(2)  # The standby comes to the event too.
        saves = within(8, lambda: any(cluster.send(others, node=node, timeout=2).status == 200 for node in range(3)))
    finally:
        cluster.kill(0, 1, 2)
    require(saves, "no other advertiser can save events")
