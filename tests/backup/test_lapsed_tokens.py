"""A restore that can't know which tokens were revoked after the backup."""

import contextlib
import os
import shutil
import subprocess

from kestrel.cluster.config import open_meta
from kestrel.cluster.records import CLUSTER
from tests.backup.story import FLAGS, run
from tests.cluster import KESTREL, Cluster, Etcd, wait_until
from tests.serving.reading import ok


def issue(cluster, kind, token=None):
    return cluster.post("/v1/tokens", {"kind": kind}, token=token).json()["token"]


def test_it_ends_the_old_clusters_tokens(start_cluster, tmp_path):
    old, folder = start_cluster(*FLAGS), tmp_path / "backup"
    analyst, admin, sender = (issue(old, kind) for kind in ("analyst", "admin", "ingest"))
    run(old, "backup", folder)
    for leaked in analyst, admin:
        ok(old.request("DELETE", f"/v1/tokens/{leaked.split('.')[2]}"))
    old.stop()
    (tmp_path / "new").mkdir()
    shutil.copy(old.dir / "secret", tmp_path / "new")
    with Cluster(tmp_path / "new", *FLAGS, "--restoring") as new:
        stolen = [analyst, admin, child := issue(new, "admin", admin), issue(new, "ingest", child)]
        env = os.environ | {"KESTREL_URL": new.gateways[0], "KESTREL_TOKEN": admin}
        refused = subprocess.run([*KESTREL, "restore", folder], env=env, capture_output=True, text=True)
        assert refused.returncode == 1 and "admin-token" in refused.stderr
        early = issue(new, "analyst")
        assert "its tokens have ended" in new.cli("restore", str(folder)).stderr
        tokens = [*stolen, sender, early, issue(new, "analyst")]
        for node in range(3):
            wait_until(
                lambda node=node: (
                    [new.get("/v1/token", token=token, node=node).status for token in tokens] == [401] * 5 + [200] * 2
                ),
                "the old tokens to end",
            )


@contextlib.contextmanager
def restored(old, folder, *flags, keep=()):
    """A new cluster, from the backup beside that folder."""
    folder.mkdir()
    shutil.copy(old.dir / "secret", folder)
    with Cluster(folder, *FLAGS, *flags, "--restoring") as new:
        run(new, "restore", folder.parent / "backup", *keep)
        yield new


async def test_it_ends_the_tokens_of_an_earlier_restore_whose_namespace_is_gone(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        old = start_cluster(*FLAGS, "--etcd", etcd.location)
        run(old, "backup", tmp_path / "backup")
        old.stop()
        with restored(old, tmp_path / "second", "--etcd", etcd.location) as second:
            leaked, command = issue(second, "admin"), second.nodes[0]["command"]
            ok(second.request("DELETE", f"/v1/tokens/{leaked.split('.')[2]}"))
        async with contextlib.AsyncExitStack() as cleanup:
            store = open_meta(etcd.location, command[command.index("--namespace") + 1])
            cleanup.push_async_callback(store.close)
            assert await store.commit({}, {CLUSTER: b""})
        with restored(old, tmp_path / "third", "--etcd", etcd.location) as third:
            wait_until(lambda: third.get("/v1/token", token=leaked).status == 401, "the token to end")


def statuses(cluster, *tokens):
    return [cluster.get("/v1/token", token=token).status for token in tokens]


def test_it_ends_the_tokens_of_an_earlier_restore_that_nothing_names(start_cluster, tmp_path):
    run(old := start_cluster(*FLAGS), "backup", tmp_path / "backup")
    old.stop()
    with restored(old, tmp_path / "second") as second:
        leaked, sender = issue(second, "admin"), issue(second, "ingest")
        ok(second.request("DELETE", f"/v1/tokens/{leaked.split('.')[2]}"))
    (tmp_path / "third").mkdir()
    shutil.copy(old.dir / "secret", tmp_path / "third")
    with Cluster(tmp_path / "third", *FLAGS, "--restoring") as third:
        stolen = [leaked, sender, child := issue(third, "admin", leaked), issue(third, "ingest", child)]
        own = [admin := issue(third, "admin"), issue(third, "analyst", admin)]
        run(third, "restore", tmp_path / "backup")
        wait_until(lambda: statuses(third, *stolen, *own) == [401] * 4 + [200] * 2, "the tokens to end")
        run(third, "backup", tmp_path / "backup", "--replace")
    with restored(old, tmp_path / "fourth", keep=["--keep-tokens"]) as fourth:
        own.append(issue(fourth, "analyst"))
        wait_until(lambda: statuses(fourth, *stolen, *own) == [401] * 4 + [200] * 3, "the same tokens to stay")
