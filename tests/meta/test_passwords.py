"""etcd with authentication. Its password appears in no message, log or command line."""

import asyncio
import subprocess

import pytest

from kestrel.errors import Unavailable
from kestrel.meta.etcd import EtcdStore
from tests.cluster import KESTREL, Etcd, event, wait_until

PASSWORD, ENCODED = "hunter2/@,:", "hunter2%2F%40%2C%3A"


@pytest.fixture
def guarded(tmp_path):
    with Etcd(tmp_path / "etcd", 1, ["--bcrypt-cost", "4"]) as etcd:
        etcd.call(0, "auth/user/add", {"name": "root", "password": PASSWORD})
        etcd.call(0, "auth/role/add", {"name": "root"})
        etcd.call(0, "auth/user/grant", {"user": "root", "role": "root"})
        etcd.call(0, "auth/enable", {})
        yield etcd


def with_login(etcd, password=ENCODED):
    return etcd.location.replace("//", f"//root:{password}@")


def test_a_cluster_logs_in_again_after_etcd_has_restarted(guarded, start_cluster):
    cluster = start_cluster("--partitions", "1", "--etcd", with_login(guarded))
    guarded.kill(0)
    wait_until(lambda: "etcd can't be used" in str(cluster.status()["problems"]), "the outage to show")
    assert "hunter2" not in str(cluster.status())
    guarded.start(0)
    token = wait_until(lambda: (reply := cluster.post("/v1/tokens", {"kind": "ingest"})).status == 201 and reply).json()
    wait_until(lambda: cluster.request("DELETE", f"/v1/tokens/{token['id']}", node=0).status == 200)
    wait_until(lambda: cluster.get("/v1/token", token=token["token"], node=2).status == 401, "the watch to resume")
    cluster.restart(cluster.leader(0))
    wait_until(lambda: cluster.send([event("e1")]).status == 200)
    assert "hunter2" not in cluster.logs(10_000) + (cluster.dir / "cluster.json").read_text()


def test_a_wrong_password_is_named_and_not_shown(guarded):
    async def read():
        store = EtcdStore([with_login(guarded, "hunter3")])
        try:
            await store.get("key")
        finally:
            await store.close()

    with pytest.raises(Unavailable, match="invalid user ID or password") as caught:
        asyncio.run(read())
    assert "hunter3" not in str(caught.value)


@pytest.mark.parametrize("url", ["http://root:hunter2@127.0.0.1:1", "http://root:a/hunter2@h", "root:hunter2@h:1"])
def test_checking_a_machine_shows_no_password(url, tmp_path):
    (tmp_path / "secret").write_text("0123456789abcdef")
    (tmp_path / "m.toml").write_text(f'etcd = ["{url}"]\nsecret_file = "secret"\ndir = "d"\nnodes = 1')
    result = subprocess.run([*KESTREL, "machine", tmp_path / "m.toml", "--check"], capture_output=True, text=True)
    assert "etcd" in result.stdout + result.stderr and "hunter2" not in result.stdout + result.stderr
