"""Restoring while ad servers retry, and what a backup must not do."""

import asyncio
import shutil
import stat
from types import SimpleNamespace

import pytest

from kestrel.backup.folder import Folder
from kestrel.backup.put_back import Restoration
from kestrel.client import AsyncClient
from kestrel.cluster.mirror import Mirror
from tests.backup import story
from tests.backup.story import DAY, FLAGS, refusal, run
from tests.cluster import Cluster, event, wait_until
from tests.meta.test_recovery import lose_store, refused_start
from tests.serving.reading import MINUTE, ok, save


@pytest.fixture(scope="module")
def old(start_shared_cluster, tmp_path_factory):
    cluster, start, folder = start_shared_cluster(*FLAGS), story.days_ago(3), tmp_path_factory.mktemp("backup")
    save(cluster, story.history(start))
    kept, revoked = (cluster.post("/v1/tokens", {"kind": "admin"}).json() for _ in range(2))
    ok(cluster.request("DELETE", f"/v1/tokens/{revoked['id']}"))
    folder.chmod(0o755)
    run(cluster, "backup", folder)
    return SimpleNamespace(cluster=cluster, start=start, folder=folder, kept=kept["token"], revoked=revoked["token"])


def test_a_restoring_cluster_holds_clients_off_and_revives_no_token(old, tmp_path):
    shutil.copy(old.cluster.dir / "secret", tmp_path)
    query = {"advertiser": "a0", "from": old.start, "to": old.start + MINUTE}

    def issue(token):
        return new.post("/v1/tokens", {"kind": "admin"}, token=token).json()["token"]

    with Cluster(tmp_path, *FLAGS, "--restoring") as new:
        for node in range(3):
            for reply in new.send([event("early")], node=node), new.get("/v1/counts", query, node=node):
                assert reply.status == 503 and "restore" in reply.json()["detail"]
        stolen = [old.revoked, child := issue(old.revoked), issue(child)]
        honest = [old.kept, issue(old.kept)]
        new.restart(0, 1, 2)  # The logs then skip positions, as a restore makes them do.
        new.wait_healthy()
        assert story.restore(new, old.folder)["outcome"] == "restored"
        new.stop()
        new.start()
        assert story.total(story.counts(new, old.start, old.start + 2 * DAY)) == 240
        assert [new.get("/v1/token", token=token).status for token in stolen + honest] == [401] * 3 + [200] * 2
        assert new.send([event("early")]).status in (200, 202)


def test_more_revocations_than_fit_in_one_request_outlast_a_backup_and_a_restore(old, tmp_path):
    """The first restore is given them by hand. It adds a second name for each, so its cluster's backup has 6 MB."""
    many = [f"{number:016x}" for number in range(120_000)]
    first, second = (tmp_path / name for name in ("first", "second"))
    for folder in first, second:
        folder.mkdir()
        shutil.copy(old.cluster.dir / "secret", folder)

    with Cluster(first, *FLAGS, "--restoring") as new:
        begin = {"backup": Restoration(Folder(old.folder)).id, "settings": new.status()["settings"], "revoked": many}
        ok(new.post("/v1/restore", begin | {"keep_tokens": True}))
        story.restore(new, old.folder)
        run(new, "backup", tmp_path / "backup")
        assert len(Mirror.read(new.node_dir(0)).items) < 100
    with Cluster(second, *FLAGS, "--restoring") as newer:
        story.restore(newer, tmp_path / "backup")
        for node in range(3):
            wait_until(lambda node=node: newer.get("/v1/token", token=old.revoked, node=node).status == 401)
        assert newer.get("/v1/token", token=old.kept).status == 200
        run(newer, "backup", tmp_path / "again")
    before, after = (Restoration(Folder(tmp_path / name)).manifest.shared.revoked for name in ("backup", "again"))
    assert set(many) < set(before) < set(after)


def test_a_sender_sends_again_what_a_restore_lost(old, start_cluster, tmp_path):
    """Its events are pending in one cluster, and then a restored one answers at the same address."""
    shutil.copy(old.cluster.dir / "secret", tmp_path)
    doomed = Cluster(tmp_path, *FLAGS)

    def restore():
        doomed.stop()
        for path in (*tmp_path.glob("n?"), tmp_path / "setup"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        lose_store(doomed)
        doomed.start("--restoring")
        story.restore(doomed, old.folder)

    async def send():
        async with AsyncClient(doomed.gateways[0], doomed.admin_token) as client, client.sender() as sender:
            await sender.put(event("late", "a0", time=old.start))
            await sender.flush()
            assert sender.stats.pending == 1
            restore()  # It blocks the loop, so the sender can't see the receipt come due first.
            await sender.flush(120, saved=True)
            assert sender.stats.saved == 1

    with doomed:
        save(doomed, story.history(old.start, "other"))
        asyncio.run(send())
        assert story.total(story.counts(doomed, old.start, old.start + 2 * DAY)) == 241


def test_a_backup_is_private_also_in_a_folder_that_was_there(old):
    for path in old.folder, *old.folder.rglob("*"):
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path


@pytest.mark.parametrize("command", ["backup", "restore --keep-tokens"])
@pytest.mark.parametrize("address", ["gs://bucket/key", "ftp://host/key"])
def test_an_address_is_not_taken_for_a_folder(old, command, address, tmp_path):
    result = old.cluster.cli(*command.split(), address, cwd=tmp_path)
    assert result.returncode == 1 and f"{address.partition(':')[0]}://" in result.stderr
    assert not list(tmp_path.iterdir())


def test_a_cluster_that_has_gone_back_does_not_replace_its_backup(start_cluster, tmp_path):
    """Its disks and its metadata all go back together, so it can't know."""
    cluster, start, folder = start_cluster(*FLAGS), story.days_ago(3), tmp_path / "backup"
    cluster.stop()
    assert "--restoring is for a new cluster" in refused_start(cluster, "--restoring")
    shutil.copytree(cluster.dir, tmp_path / "earlier")
    cluster.start()
    save(cluster, story.history(start))
    run(cluster, "backup", folder)
    manifest = (folder / "manifest.json").read_bytes()
    cluster.stop()
    shutil.rmtree(cluster.dir)
    shutil.move(tmp_path / "earlier", cluster.dir)
    cluster.cut_power(0, 1, 2)  # Or the machines would remember more than their disks, and wait.
    cluster.start()
    wait_until(lambda: cluster.send([event(f"e{number}", f"a{number % 4}") for number in range(2000)]).status < 300)
    assert "has lost records" in refusal(cluster, "backup", folder)
    assert (folder / "manifest.json").read_bytes() == manifest
    run(cluster, "backup", folder, "--replace")
