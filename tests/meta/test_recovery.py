"""The metadata store is lost, or goes back, under real clusters."""

import contextlib
import shutil
import sqlite3
import subprocess

import pytest

from tests.backup import story
from tests.backup.story import DAY, FLAGS, RULES, refusal, run
from tests.cluster import KESTREL, Etcd, Ports, event, wait_until
from tests.serving.reading import ok, save

FLAG = "--recover-metadata"


def copy_store(cluster, target):
    with contextlib.closing(sqlite3.connect(cluster.dir / "meta.sqlite")) as db:
        db.execute("VACUUM INTO ?", (str(target),))


def lose_store(cluster):
    for path in cluster.dir.glob("meta.sqlite*"):
        path.unlink()


def refused_start(cluster, *flags):
    command = [*KESTREL, "up", "--dir", cluster.dir, "--port", str(cluster.port), *flags]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "Traceback" not in result.stderr, result.stderr
    return result.stderr


def live(cluster):
    """Gives the store things to lose: a new term, an epoch and a revocation. Returns a check for them."""
    start = story.days_ago(3)
    save(cluster, story.history(start))
    cluster.restart(cluster.leader(0))
    cluster.wait_healthy()
    assert cluster.post("/v1/epochs", {"rules": RULES, "replay_from": start, "activate": False}).status == 202
    story.reach(cluster, 2, "staged")
    token = cluster.post("/v1/tokens", {"kind": "admin"}).json()
    ok(cluster.request("DELETE", f"/v1/tokens/{token['id']}"))
    counts = story.counts(cluster, start, start + 2 * DAY)
    assert story.total(counts) == 240

    def check():
        assert story.counts(cluster, start, start + 2 * DAY) == counts
        for node in filter(cluster.running, range(3)):
            assert cluster.get("/v1/status", token=token["token"], node=node).status == 401
        story.reach(cluster, 2, "staged")
        assert ok(cluster.get("/v1/epochs/2"))["rules"]["block_publishers"] == ["bad"]
        wait_until(lambda: cluster.send([event("afterwards")]).status in (200, 202))

    return check


def test_mirrors_that_missed_a_takeover_need_no_consent_to_a_loss(start_cluster):
    cluster, start = start_cluster(*FLAGS), story.days_ago(3)
    cluster.wait_healthy()
    drafts = [cluster.node_dir(node) / ".metadata.new" for node in range(3)]
    for draft in drafts:
        wait_until(lambda draft=draft: draft.mkdir() is None, "a folder in the way of each new mirror")
    cluster.kill(cluster.leader(0))
    wait_until(lambda: save(cluster, story.history(start)) or True, "the takeover")
    cluster.kill(*filter(cluster.running, range(3)))
    cluster.stop()
    for draft in drafts:
        draft.rmdir()
    lose_store(cluster)
    cluster.start(FLAG)
    assert story.total(story.counts(cluster, start, start + 2 * DAY)) == 240


def test_an_older_and_then_a_damaged_store_are_rebuilt(start_cluster, tmp_path):
    cluster = start_cluster(*FLAGS)
    copy_store(cluster, tmp_path / "older")
    check = live(cluster)
    cluster.stop()
    lose_store(cluster)
    shutil.copy(tmp_path / "older", cluster.dir / "meta.sqlite")
    assert FLAG in refused_start(cluster)
    cluster.start(FLAG)
    assert FLAG not in cluster.nodes[0]["command"]
    check()

    cluster.stop()
    lose_store(cluster)
    (cluster.dir / "meta.sqlite").write_bytes(b"junk" * 4096)
    cluster.start(FLAG)
    check()
    ok(cluster.post("/v1/epochs/2/cancel"))
    assert cluster.post("/v1/epochs", {"rules": RULES}).json() == {"epoch": 3}

    cluster.stop()
    cluster.start(FLAG)
    assert cluster.logs().count("has been rebuilt") == 2 and "is left as it is" in cluster.logs()


def test_a_missing_disk_needs_consent_and_may_return_later(start_cluster, tmp_path):
    cluster = start_cluster(*FLAGS)
    check = live(cluster)
    cluster.stop()
    lose_store(cluster)
    assert FLAG in refused_start(cluster)
    shutil.move(cluster.node_dir(2), tmp_path / "away")
    message = refused_start(cluster, FLAG)
    assert "n2" in message and "--accept-loss" in message
    cluster.start(FLAG, "--accept-loss")
    check()
    cluster.kill(2)
    shutil.rmtree(cluster.node_dir(2))
    shutil.move(tmp_path / "away", cluster.node_dir(2))
    cluster.restart(2)
    cluster.wait_healthy()
    check()


@pytest.mark.parametrize("fate", ["empty", "older"])
def test_running_nodes_notice_an_etcd_that_went_back(fate, start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster, data = start_cluster(*FLAGS, "--etcd", etcd.location), tmp_path / "etcd/e0"
        etcd.pause(0)
        shutil.copytree(data, tmp_path / "older")
        etcd.resume(0)
        check = live(cluster)
        run(cluster, "backup", tmp_path / "backup")
        manifest = (tmp_path / "backup/manifest.json").read_bytes()
        etcd.kill(0)
        shutil.rmtree(data)
        if fate == "older":
            shutil.copytree(tmp_path / "older", data)
        etcd.start(0)
        etcd.leader()

        assert cluster.post("/v1/epochs", {"rules": {}}).status in (409, 503)
        assert FLAG in refusal(cluster, "backup", tmp_path / "backup", "--timeout", "2s")
        assert (tmp_path / "backup/manifest.json").read_bytes() == manifest
        wait_until(lambda: FLAG in str(cluster.status()["problems"]), "status to say what is needed")
        assert cluster.send([event("meanwhile")]).status in (200, 202)
        cluster.stop()
        assert FLAG in refused_start(cluster)
        cluster.start(FLAG)
        check()


def test_machines_wait_for_each_other(tmp_path):
    (tmp_path / "secret").write_text("0123456789abcdef" * 4)
    with contextlib.ExitStack() as stack:
        etcd, ports, running = stack.enter_context(Etcd(tmp_path / "etcd", 1)), Ports(30), {}
        stack.callback(ports.release)

        def start(name, *flags):
            (tmp_path / f"{name}.toml").write_text(
                f'etcd = ["{etcd.location}"]\nsecret_file = "secret"\ndir = "{name}"\nname = "{name}"\nnodes = 1\n'
                f"port = {ports.first + 10 * 'abc'.index(name)}\nexpected_nodes = 3\n[counting]\npartitions = 2"
            )
            with (tmp_path / f"{name}.log").open("w") as log:
                running[name] = subprocess.Popen([*KESTREL, "machine", tmp_path / f"{name}.toml", *flags], stderr=log)
            stack.callback(stop, running[name])

        def stop(process):
            process.terminate()
            process.wait(30)

        def kestrel(*arguments, **options):
            result = subprocess.run([*KESTREL, *arguments], env=env, capture_output=True, text=True, **options)
            assert result.returncode == 0, result.stderr
            return result.stdout

        env = {"KESTREL_URL": f"http://127.0.0.1:{ports.first}"}
        env["KESTREL_TOKEN"] = kestrel("cluster", "admin-token", tmp_path / "secret").strip()
        for name in "abc":
            start(name)
        (tmp_path / "events").write_text(str(event("e1")).replace("'", '"'))
        wait_until(lambda: kestrel("send", tmp_path / "events") is not None, "the cluster to form")
        kestrel("cluster", "wait", "--timeout", "1m")
        etcd.kill(0)
        shutil.rmtree(tmp_path / "etcd/e0")
        etcd.start(0)
        etcd.leader()
        for process in running.values():
            process.terminate()
        for process in running.values():
            process.wait(30)
        start("a", FLAG)
        start("b", FLAG)
        start("c")
        wait_until(lambda: FLAG in (tmp_path / "c.log").read_text(), "the machine without the flag to ask for it")
        assert "lacks those on" in wait_until((tmp_path / "a.log").read_text)
        stop(running["c"])
        start("c", FLAG)
        assert "c1" in wait_until(lambda: kestrel("counts", "a1"), "the counts")
