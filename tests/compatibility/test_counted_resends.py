"""The changelog's commands find and mend a minute whose resends an earlier release has counted (bug 2000)."""

import sys

import pytest

from tests.backup import story
from tests.cluster import event
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.upgrade.conftest import install, start_with, switch

MOVING_FILES = """
import os
if os.path.exists({flag!r}):
    import itertools
    from kestrel.slowpath import replay
    from kestrel.storage.store import FileStore

    sources, turns = FileStore.sources, itertools.count()
    # Each time that a job asks for a file, it lies at another path.
    FileStore.sources = lambda store, refs: [
        path.parent.joinpath(*("..", path.parent.name) * (next(turns) % 7), path.name) for path in sources(store, refs)
    ]
    replay.is_unjudged = lambda *_: True
"""


def test_an_audit_finds_the_minute_and_a_replay_mends_it(start_cluster, tmp_path, monkeypatch: pytest.MonkeyPatch):
    def impressions():
        query = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
        return story.read(cluster, "/v1/counts", query).json()["windows"][0]["campaigns"]["c1"]["impressions"]

    (flag := tmp_path / "moving").touch()
    (tmp_path / "sitecustomize.py").write_text(MOVING_FILES.format(flag=str(flag)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    cluster, minute = start_with(install("0.7.0"), start_cluster, "--partitions", "1"), this_minute() - 60 * MINUTE
    events = [event(f"e{number}", type="impression", time=minute) for number in range(10)]
    save(cluster, events + events[:5])
    assert cluster.post("/v1/epochs", {"replay_from": minute}).status == 202
    story.reach(cluster, 2, "active")
    assert impressions() == 15

    flag.unlink()
    for node in range(3):
        switch(cluster, node, sys.executable)
    found = cluster.cli("audit", "--from", "2h")
    assert found.returncode == 1 and "a1" in found.stdout, found
    definition = str(ok(cluster.get("/v1/epochs/2"))["definition"])
    assert cluster.cli("replay", "--definition", definition, "--from", "2h", "--yes").returncode == 0
    assert impressions() == 10 and cluster.cli("audit", "--from", "2h").returncode == 0
