"""An etcd that has lost one member works as before, and must not pass for one that can lose another."""

import asyncio
import contextlib
import shutil
import time

import pytest

from kestrel.errors import Unavailable
from kestrel.meta.etcd import EtcdStore
from kestrel.meta.store import Quorum
from tests.cluster import Etcd, event, wait_for_all_clear, wait_until


def quorum_of(*urls: str) -> Quorum:
    async def check() -> Quorum:
        store = EtcdStore(urls)
        try:
            return await store.check_quorum()
        except Unavailable as error:
            raise AssertionError(error) from error
        finally:
            await store.close()

    return asyncio.run(check())


def expect(urls: list[str], survives_a_loss: bool, *words: str) -> None:
    """Each word is in one failure, and there are no others."""

    def found() -> bool:
        quorum = quorum_of(*urls)
        assert quorum.survives_a_loss == survives_a_loss and len(quorum.failures) == len(words), quorum
        assert all(word in failure for word, failure in zip(words, quorum.failures, strict=True)), quorum
        return True

    wait_until(found, "the members to be judged")


@pytest.mark.parametrize("fail", [Etcd.kill, Etcd.pause])
def test_a_silent_member_is_named_even_if_no_given_address_leads_to_it(etcd: Etcd, fail):
    for urls in etcd.urls, etcd.urls[:1]:
        expect(urls, True)
    fail(etcd, 2)
    for urls in etcd.urls, etcd.urls[:1]:
        expect(urls, False, "member e2")


def test_five_members_can_lose_a_second_unless_the_addresses_are_outdated(tmp_path):
    with Etcd(tmp_path / "etcd", 5) as etcd:
        etcd.kill(4)
        expect(etcd.urls, True, "member e4")
        members = etcd.call(etcd.leader(), "cluster/member/list", {})["members"]
        dead = next(member["ID"] for member in members if member["name"] == "e4")
        wait_until(lambda: etcd.call(0, "cluster/member/remove", {"ID": dead}), "the removal")
        expect(etcd.urls, True, f"no etcd member answers at {etcd.urls[4]}")
        expect(etcd.urls[3:], False, f"no etcd member answers at {etcd.urls[4]}")


def test_an_etcd_without_its_gateway_is_told_the_setting(tmp_path):
    etcd = Etcd(tmp_path / "etcd", 1, ["--enable-grpc-gateway=false"])
    (tmp_path / "etcd").mkdir()
    with contextlib.ExitStack() as cleanup:
        cleanup.push(etcd)
        etcd.start(0)
        deadline = time.monotonic() + 60
        while True:
            with pytest.raises(AssertionError) as refusal:
                quorum_of(*etcd.urls)
            if "404" in str(refusal.value) or time.monotonic() > deadline:
                break
            time.sleep(0.1)
        assert "enable-grpc-gateway: true" in str(refusal.value)


def test_a_dead_member_is_reported_until_the_runbooks_steps_replace_it(etcd, start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
    assert cluster.cli("cluster", "wait").returncode == 0
    etcd.kill(2)
    assert "metadata store" in str(cluster.post("/v1/census").json()["obstacles"])
    wait_until(lambda: "One more failure" in str(cluster.status()["problems"]), "status to warn")
    status = cluster.status()
    assert status["state"] == "degraded"
    metrics = cluster.get("/metrics", node=status["coordinator"]).body.decode()
    assert "kestrel_metadata_silent_members 1.0" in metrics
    refusal = cluster.cli("cluster", "wait", "--timeout", "5s")
    assert refusal.returncode == 1 and "etcd member e2" in refusal.stderr

    # `etcdctl member remove` and `member add` make these two calls.
    members = etcd.call(etcd.leader(), "cluster/member/list", {})["members"]
    dead = next(member for member in members if member["name"] == "e2")
    assert f"({int(dead['ID']):x})" in str(status["problems"])
    wait_until(lambda: etcd.call(0, "cluster/member/remove", {"ID": dead["ID"]}), "the removal")
    assert cluster.post("/v1/census").json()["obstacles"]
    wait_until(lambda: etcd.call(0, "cluster/member/add", {"peerURLs": dead["peerURLs"]}), "the addition")
    wait_until(lambda: "has not started" in str(cluster.post("/v1/census").json()["obstacles"]))
    shutil.rmtree(tmp_path / "etcd" / "e2")
    monkeypatch.setenv("ETCD_INITIAL_CLUSTER_STATE", "existing")
    etcd.start(2)
    assert cluster.cli("cluster", "wait").returncode == 0
    wait_for_all_clear(cluster)
    assert cluster.send([event("e1")]).status == 200
