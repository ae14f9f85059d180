"""A partition with very many files joins its full archives. Other nodes then read them in parts, and fetch none."""

import json

import pytest

from tests.backup import story
from tests.backup.story import DAY, RULES
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, with_startup_code
from tests.serving.reading import ok, save

START = story.days_ago(5)
END = START + DAY
STEPS, EVENTS = 3, 80
SMALL_ARCHIVES = """
import sys
if "kestrel" in sys.orig_argv or "kestrel.workers.worker" in sys.orig_argv:
    from kestrel.timeline import files
    files.FULL_ROWS = 50
if "node" in sys.orig_argv:
    from kestrel.files import files, replicator, targets
    files.ROUND_S = 0.5
    from kestrel.slowpath import compaction
    compaction.MANY_FILES, compaction.cold_until, targets.SETTLE_S, replicator.REVIEW_S = 0, lambda _: 0, 0, 0.5
"""


def events(step, prefix="e"):
    """Each of two stripes gets a full archive of them."""
    numbers = range(step * EVENTS, (step + 1) * EVENTS)
    return [event(f"{prefix}{n}", "a0", time=START + 1000 * n, publisher="good" if n % 5 else "bad") for n in numbers]


def archives(cluster):
    return ok(cluster.get("/v1/files"))["files"]


def copies(cluster, files, nodes="n*"):
    return sorted(path for file in files for path in cluster.dir.glob(f"{nodes}/files/{file['name'][:-7]}*"))


def total(cluster, *names):
    return story.total(story.counts(cluster, START, END), *names)


@pytest.fixture
def joined(start_cluster, tmp_path, monkeypatch):
    """A spread partition, and its joined archives, which lie only on three history nodes that hold no log."""
    monkeypatch.setenv(*with_startup_code(tmp_path, SMALL_ARCHIVES).popitem())
    cluster = start_cluster(*QUICK)
    assert cluster.post("/v1/spread", {"advertiser": "a0", "over": 2}).status < 300
    wait_until(lambda: cluster.status()["partitions"][0]["logs"] == 2, "the stripes to open")
    for step in range(STEPS):
        save(cluster, events(step))
    for node in cluster.nodes:
        node["command"] += ["--roles", "gateway,store"]
    for _ in range(3):
        cluster.add_node("--roles", "history")
    cluster.restart(0, 1, 2)

    def moved():
        files = [file for file in archives(cluster) if file["records"] > 50]
        return len(files) == 2 and all(sorted(file["holders"]) == ["n3", "n4", "n5"] for file in files) and files

    files = wait_until(moved, "the joined archives to move")
    cluster.wait_healthy()
    wait_until(lambda: not copies(cluster, files, "n[012]"), "their indexes to move, and the old copies to go")
    return cluster, files


def test_joined_archives_are_read_where_they_lie_also_while_their_holders_fail(joined):
    cluster, files = joined
    save(cluster, [*events(0), *events(0, "late")[:10]])
    assert total(cluster) == STEPS * EVENTS + 10 and not copies(cluster, files, "n[012]")
    assert len(story.raw_log(cluster, START, END)) == (STEPS + 1) * EVENTS + 10
    assert wait_until(lambda: ok(cluster.post("/v1/audit", {"from": START, "to": END})))["differences"] == []
    assert not copies(cluster, files, "n[012]")

    cluster.kill(3)
    for path in copies(cluster, files, "n4"):
        path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    cluster.restart(0, 1, 2)  # Their workers have cached the parts.
    save(cluster, [*events(1), *events(1, "late")[:10]])
    assert total(cluster) == STEPS * EVENTS + 20

    cluster.kill(4, 5)
    for path in copies(cluster, files, "n[012]"):
        path.unlink()
    cluster.restart(0, 1, 2)
    late = [*events(2), *events(2, "late")[:10]]
    receipt = wait_until(lambda: (sent := cluster.send(late)).status == 202 and sent).json()["receipt"]
    wait_until(lambda: "late events there wait" in json.dumps(cluster.status()["problems"]), "the events to be held")
    cluster.restart(3, 4, 5)
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the late events", 120)
    order = {"rules": RULES, "replay_from": START, "activate": False}
    story.reach(cluster, epoch := cluster.post("/v1/epochs", order).json()["epoch"], "staged")
    assert ok(cluster.get(f"/v1/epochs/{epoch}"))["events_done"] > STEPS * EVENTS
    assert total(cluster) == STEPS * EVENTS + 30
