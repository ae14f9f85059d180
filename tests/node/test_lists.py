"""Long lists, edits to them, and rules that change beside a replay, through the API and the command."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel import limits
from tests.cluster import event, wait_until

MINUTE = 60_000


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--partitions", "2")


def save(cluster, *events):
    if receipt := cluster.send(events).json()["receipt"]:
        wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json()["saved"])


def describe(cluster, number):
    return cluster.get(f"/v1/epochs/{number}", {"lists": "false"}).json()


def order(cluster, state="active", **body):
    reply = cluster.post("/v1/epochs", body, timeout=120)
    assert reply.status == 202, reply.body
    wait_until(lambda: describe(cluster, reply.json()["epoch"])["state"] == state, state)
    return reply.json()["epoch"]


def counted(cluster, minute):
    """The window's epoch, and its valid and invalid impressions."""
    reply = cluster.get("/v1/counts", {"advertiser": "a1", "from": minute, "to": minute + MINUTE})
    if reply.status == 200:
        [window] = reply.json()["windows"]
        return window["epoch"], *(window["campaigns"]["c1"][name] for name in ("impressions", "invalid_impressions"))


def test_a_million_users_are_blocked_on_open_windows_and_survive_disks_and_a_backup(cluster, start_cluster, tmp_path):
    now = int(time.time()) // 60 * MINUTE
    save(cluster, *(event(user, time=now, user=user) for user in ("user-0", "user-999999", "other", "null")))
    users = [f"user-{n}" for n in range(limits.RULE_VALUES - 1)] + ["null"]
    assert order(cluster, rules={"block_users": users, "block_publishers": ["p7"]}) == 2
    assert counted(cluster, now) == (2, 3, 1), "a placeholder is no user"
    assert cluster.get("/v1/epochs/2", timeout=120).json()["rules"]["block_users"] == users
    assert b"the limit is 1,000,000" in cluster.post("/v1/epochs", {"add": {"block_users": ["x"]}}, timeout=120).body

    (tmp_path / "add.txt").write_bytes(b"\xef\xbb\xbf# from the feed\r\nuser-999999\r\n\r\n other \r\n")
    (tmp_path / "remove.txt").write_text("user-0\nnull\nnever listed")
    edits = "--add", f"block_users={tmp_path}/add.txt", "--remove", f"block_users={tmp_path}/remove.txt"
    done = json.loads(cluster.cli("replay", *edits, "--yes", "--json").stdout)
    assert (done["state"], done["list_sizes"]) == ("active", {"block_publishers": 1, "block_users": 1_000_000})
    assert counted(cluster, now) == (3, 2, 2)
    assert len(cluster.get("/v1/epochs").body) < 3000
    assert '{"block_publishers": ["p7"], "block_users": "1,000,000 values"}' in cluster.cli("replay", "show").stdout
    assert max(path.stat().st_size for path in cluster.node_dir(0).glob("metadata*")) < 100_000

    cluster.kill(0)
    cluster.wipe(0)
    cluster.restart(0)
    cluster.wait_healthy()
    cluster.restart(1, 2)
    wait_until(lambda: counted(cluster, now) == (3, 2, 2), "the counts")
    assert cluster.cli("backup", str(tmp_path / "backup")).returncode == 0
    restored = start_cluster("--partitions", "2", "--restoring")
    assert restored.cli("restore", str(tmp_path / "backup"), "--keep-tokens").returncode == 0
    wait_until(lambda: counted(restored, now) == (3, 2, 2), "the counts")
    assert order(restored, undo=3) == 4
    assert counted(restored, now) == (4, 3, 1)


def test_an_emergency_block_overtakes_a_staged_replay(cluster):
    now = int(time.time()) // 60 * MINUTE
    old = now - 100 * MINUTE
    save(cluster, *(event(f"{at}{p}", time=at, publisher=p) for at in (old, now) for p in ("p1", "p2", "p2.")))
    farm = ["p1", *(f"farm-{n}" for n in range(1000))]
    assert order(cluster, "staged", rules={"block_publishers": farm}, replay_from=old, activate=False) == 2
    assert cluster.post("/v1/epochs", {"rules": {}, "replay_from": old}).status == 409
    assert order(cluster, add={"block_publishers": ["p2", "p2."]}, notice="bots") == 3
    assert (counted(cluster, old), counted(cluster, now)) == ((1, 3, 0), (3, 1, 2))
    assert cluster.get("/v1/epoch-notes", {"advertiser": "a1"}).json()["notes"] == {"3": "bots"}
    assert describe(cluster, 3)["until"] is None and describe(cluster, 2)["until"] >= describe(cluster, 3)["from"]
    assert cluster.get("/v1/epochs/2/preview").json()["total"]["impressions"] == -1

    refusal = cluster.post("/v1/epochs/2/activate")
    assert refusal.status == 409 and b"history_only" in refusal.body
    assert cluster.cli("replay", "activate", "2", "--history-only").returncode == 0
    save(cluster, event("late", time=old, publisher="farm-7"))
    assert (counted(cluster, old), counted(cluster, now)) == ((2, 2, 2), (3, 1, 2))
    assert cluster.post("/v1/epochs", {"rules": {}, "based_on": 2}).status == 409
    assert cluster.cli("audit", "a1").returncode == 0


def test_edits_that_arrive_together_are_all_kept_and_bad_ones_are_refused(cluster):
    def add(n):
        return cluster.post("/v1/epochs", {"add": {"block_ips": [f"10.{n}.{m}.1" for m in range(100)]}}, node=n % 3)

    with ThreadPoolExecutor(6) as threads:
        assert [reply.status for reply in threads.map(add, range(6))] == [202] * 6
    wait_until(lambda: {each["state"] for each in cluster.get("/v1/epochs").json()["epochs"]} == {"active"})
    assert len(cluster.get("/v1/epochs").json()["epochs"][-1]["rules"]["block_ips"]) == 600
    for body, cause in (
        ({"add": {"block_ips": ["10.0.0.256"]}}, b"10.0.0.256"),
        ({"add": {"block_ip": ["10.0.0.1"]}}, b"is not a list"),
        ({"add": {"block_users": ["u"]}, "remove": {"block_users": ["u"]}}, b"both added"),
        ({"add": {"block_users": ["u"]}, "rules": {}}, b"do not go with"),
    ):
        reply = cluster.post("/v1/epochs", body)
        assert reply.status == 422 and cause in reply.body


def test_a_replay_edits_each_minutes_own_rules_and_says_who_ordered_it(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "2", "--lateness", "1s", "--ahead", "1s")
    first = (int(time.time()) // 60 - 100) * MINUTE
    minutes = first, first + 10 * MINUTE, first + 20 * MINUTE
    save(cluster, *(event(f"{at}{p}", time=at, publisher=p, server=p) for at in minutes for p in "abcd"))
    order(cluster, rules={"block_publishers": ["a", *map(str, range(1000))]}, replay_from=minutes[1])
    order(cluster, rules={"block_publishers": ["b"], "block_servers": ["c"]}, replay_from=minutes[2])
    token = cluster.post("/v1/tokens", {"kind": "analyst", "name": "Fraud desk"}).json()

    def replay(*arguments, values=""):
        (tmp_path / "list.txt").write_text(values)
        done = cluster.cli("replay", *arguments, "--from", "2h", "--yes", timeout=300)
        assert done.returncode == 0 and "is active" in done.stdout, done.stderr
        return [counted(cluster, at)[2] for at in minutes], done.stderr

    edit = f"block_publishers={tmp_path}/list.txt"
    assert replay("--add", edit, values="d  # a farm")[0] == [1, 2, 3]
    assert replay("--definition", "1")[0] == [1, 2, 3]
    invalid, warnings = replay("--remove", edit, values="a\nnever")
    assert invalid == [1, 1, 3] and "'never' removed nothing" in warnings and "'a'" not in warnings
    save(cluster, event("late", time=minutes[1], publisher="7"), event("late 2", time=minutes[0], publisher="7"))
    assert cluster.cli("audit", "a1", "--from", "2h").returncode == 0

    assert cluster.post("/v1/epochs", {"undo": 6, "activate": False}, token=token["token"]).status == 202
    assert cluster.cli("replay", "watch", "--yes", timeout=300).returncode == 0
    assert [counted(cluster, at)[1:] for at in minutes] == [(4, 1), (2, 3), (1, 3)]
    undo = describe(cluster, 7)
    assert undo["by"] == {"id": token["id"], "name": "Fraud desk"} and undo["activated_by"]["id"] != token["id"]
    assert (undo["definition"], undo["rules"]) == (1, {"block_publishers": ["b", "d"], "block_servers": ["c"]})
    assert "Fraud desk" in cluster.cli("replay", "list").stdout and describe(cluster, 1)["by"] is None
    assert b"Fraud desk" not in cluster.get("/v1/epochs", token=token["token"]).body
