"""An etcd that has gone back doesn't hold all revocations, though it still has the old cluster's namespace."""

import shutil

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from kestrel.meta.etcd import EtcdStore
from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import issue, restored, statuses
from tests.backup.test_old_offspring import revoke
from tests.cluster import Etcd, wait_until
from tests.serving.reading import ok


def test_tokens_end_if_etcd_lacks_a_revocation_that_the_backup_holds(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        old = start_cluster(*FLAGS, "--etcd", etcd.location)
        first, leaked, kept = (issue(old, "admin") for _ in range(3))
        etcd.pause(0)
        shutil.copytree(tmp_path / "etcd/e0", tmp_path / "snapshot")
        etcd.resume(0)
        wait_until(lambda: revoke(old, first).status == 200, "a revocation")
        run(old, "backup", tmp_path / "backup")
        ok(revoke(old, leaked))
        old.stop()
        etcd.kill(0)
        shutil.rmtree(tmp_path / "etcd/e0")
        (tmp_path / "snapshot").rename(tmp_path / "etcd/e0")
        etcd.start(0)
        with restored(old, tmp_path / "new", "--etcd", etcd.location) as new:
            wait_until(lambda: statuses(new, first, leaked) == [401, 401], "the tokens to end")
        with restored(old, tmp_path / "again", "--etcd", etcd.location, keep=["--keep-tokens"]) as again:
            wait_until(lambda: statuses(again, first, kept) == [401, 200], "only revoked tokens to end")


@pytest.mark.parametrize(("index", "was_put_back"), [("9", True), ("700", False), ("812", False)])
async def test_a_log_that_is_shorter_than_the_revision_shows_a_restored_etcd(index, was_put_back):
    async def status(_):
        return web.json_response({"header": {"revision": "700"}, "raftIndex": index})

    (app := web.Application()).router.add_post("/v3/maintenance/status", status)
    async with Server(app) as server:
        store = EtcdStore([f"http://127.0.0.1:{server.port}"])
        assert await store.was_put_back() is was_put_back
        await store.close()
