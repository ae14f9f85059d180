"""Staged blocks that have one copy, on a real cluster."""

import asyncio
import time

import pytest

from kestrel.backup.folder import Folder
from kestrel.backup.take import Backup
from kestrel.client import AsyncClient
from kestrel.errors import Unavailable
from tests.backup import story
from tests.cluster import event, wait_until
from tests.node.test_epochs import create, first_minute, reach, save


def blocks(cluster, node):
    return {path.name for path in cluster.node_dir(node).glob("files/*/*.block")}


@pytest.fixture
def staged(start_cluster):
    """A cluster with a staged replay, the one node that has its block, and that block."""
    cluster = start_cluster("--lateness", "1s", "--ahead", "1s", "--partitions", "1")
    cluster.day = (int(time.time()) // 86_400 - 3) * 86_400_000
    save(cluster, *(event(name, time=cluster.day + 5, publisher=name) for name in ("bad", "good")))
    wait_until(lambda: blocks(cluster, 0) == blocks(cluster, 1) == blocks(cluster, 2) != set())
    served = blocks(cluster, 0)
    create(cluster, activate=False)
    reach(cluster, 2, "staged")
    cluster.wait_healthy()
    [(holder, draft)] = [(node, name) for node in range(3) for name in blocks(cluster, node) - served]
    return cluster, holder, draft


def test_a_draft_has_its_copies_before_the_switch(staged):
    cluster, holder, draft = staged
    cluster.post("/v1/epochs/2/activate")
    reach(cluster, 2, "active")
    assert sum(draft in blocks(cluster, node) for node in range(3)) >= 2
    cluster.kill(holder)
    cluster.wipe(holder)
    assert wait_until(lambda: first_minute(cluster)) == (2, 1, 1)


@pytest.mark.parametrize("returns", [False, True])
def test_a_replay_goes_on_without_the_node_that_had_its_draft(staged, returns):
    cluster, holder, _ = staged
    cluster.kill(holder)
    cluster.wipe(holder)
    if returns:
        cluster.restart(holder)
    preview = wait_until(lambda: cluster.get("/v1/epochs/2/preview").json().get("total"), "a preview")
    assert preview["impressions"] == -1
    assert "can be read" not in cluster.cli("status").stdout
    cluster.post("/v1/epochs/2/activate")
    reach(cluster, 2, "active")
    assert first_minute(cluster) == (2, 1, 1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_backup_goes_on_without_the_node_that_had_a_draft(staged, start_cluster, tmp_path, fault):
    cluster, holder, _ = staged
    getattr(cluster, fault)(holder)
    story.run(cluster, "backup", tmp_path / "backup", "--timeout", "1m")
    cluster.kill(*filter(cluster.running, range(3)))
    new = start_cluster("--lateness", "1s", "--ahead", "1s", "--partitions", "1", "--restoring")
    story.restore(new, tmp_path / "backup")
    assert wait_until(lambda: new.get("/v1/epochs/2/preview").json().get("total"), "a preview")["impressions"] == -1


async def test_a_draft_that_was_away_early_in_a_long_round_is_asked_for_again(staged, tmp_path):
    cluster, _, draft = staged
    failed = []

    class Slow(Backup):
        async def _copy_file(self, ref, *patience):
            if ref.name.endswith(draft) and not failed:
                failed.append(ref)
                raise Unavailable("a hiccup")
            await asyncio.sleep(6 * (ref.kind == "archive"))
            await super()._copy_file(ref, *patience)

    with (folder := Folder(tmp_path / "backup")).writing():
        async with AsyncClient(cluster.gateways, cluster.admin_token, timeout=5) as client:
            assert not (await Slow(client, folder).take()).lacking and failed


def test_a_draft_has_its_copies_before_its_raw_records_expire(staged):
    cluster, holder, draft = staged
    cut = {"retention": "2d", "counts_retention": "400d", "cut": True, "accept_loss": True}
    wait_until(lambda: cluster.post("/v1/settings", cut, timeout=60).json().get("held_back") == [], "the cut")
    assert sum(draft in blocks(cluster, node) for node in range(3)) >= 2
    cluster.kill(holder)
    cluster.wipe(holder)
    wait_until(lambda: cluster.post("/v1/epochs/2/activate").status == 200, "the activation")
    reach(cluster, 2, "active")
    assert wait_until(lambda: first_minute(cluster)) == (2, 1, 1)
