"""A restored cluster has the types that were added after its backup, before it answers the first sender."""

from contextlib import contextmanager

from kestrel.client import Client
from tests.backup.story import FLAGS, confirm, refusal, run
from tests.backup.tokens import KEEP, successor
from tests.cluster import Etcd, event, wait_until
from tests.serving.reading import ok


def back_up_between_two_types(old, backup):
    ok(old.post("/v1/settings", {"add_types": ["view"], "counts_retention": "900d"}))
    run(old, "backup", backup)
    ok(old.post("/v1/settings", {"add_types": ["sale"]}))
    old.stop()


@contextmanager
def queued_sales(cluster):
    """Gives those that are rejected."""
    rejected = []
    with Client(cluster.gateways, cluster.admin_token) as client, client.sender(on_rejected=rejected.append) as sender:
        for number in range(100):
            sender.put(event(f"e{number}", type="sale"))
        yield rejected
        sender.flush(60, saved=True)
        assert sender.stats.saved + len(rejected) == 100


def test_they_are_read_from_the_old_namespace(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd, backup = ("--etcd", etcd.location), tmp_path / "backup"
        back_up_between_two_types(old := start_cluster(*FLAGS, *in_etcd), backup)
        with successor(old, tmp_path / "new", *in_etcd) as new:
            with queued_sales(new) as rejected:
                run(new, "restore", backup, KEEP)
            assert not rejected
            settings = ok(new.get("/v1/settings"))
            assert settings["types"] == ["impression", "click", "view", "sale"]
            assert (settings["lateness"], settings["counts_retention"]) == ("1s", "900d")
            assert new.send([event("misspelt", type="slae")]).status == 429
            confirm(new)
            wait_until(lambda: "unconfirmed" not in ok(new.get("/v1/types")), "the confirmation")
            assert new.send([event("misspelt", type="slae")]).status == 422


def test_the_operator_can_name_them(start_cluster, tmp_path):
    run(old := start_cluster(*FLAGS), "backup", backup := tmp_path / "backup")
    old.stop()
    with successor(old, tmp_path / "new") as new:
        restore = "restore", backup, KEEP
        with queued_sales(new) as rejected:
            assert "can't name a type" in refusal(new, *restore, "--add-type=Sale")
            run(new, *restore, "--add-type=sale")
        assert not rejected
        assert run(new, *restore, "--add-type=sale")["outcome"] == "already restored"
        assert "cluster set --add-type" in refusal(new, *restore, "--add-type=view")
        assert ok(new.post("/v1/settings", {"add_types": ["view"]}))["types"][2:] == ["sale", "view"]


def test_queued_events_wait_for_a_type_that_nothing_names(start_cluster, tmp_path):
    back_up_between_two_types(old := start_cluster(*FLAGS), backup := tmp_path / "backup")
    with successor(old, tmp_path / "new") as new, queued_sales(new) as rejected:
        run(new, "restore", backup, KEEP)
        for node in range(3):
            batch = [event(f"i{node}"), event("s", type="sale")]
            wait_until(lambda node=node, batch=batch: new.send(batch, node=node).json().get("saved") == 1, "a save")
            answer = new.send(batch, node=node).json()
            assert (answer["refused"], answer["rejected"]) == ([1], [])
        ok(new.post("/v1/settings", {"add_types": ["sale"]}))
    assert not rejected


def test_too_many_leave_the_cluster_closed_for_another_try(start_cluster, tmp_path):
    back_up_between_two_types(old := start_cluster(*FLAGS), backup := tmp_path / "backup")
    with successor(old, tmp_path / "new") as new:
        with queued_sales(new) as rejected:
            assert "would make 15" in refusal(new, "restore", backup, KEEP, *(f"--add-type=t{n}" for n in range(14)))
            run(new, "restore", backup, KEEP, "--add-type=sale", "--add-type=view")
        assert not rejected
        assert ok(new.get("/v1/types"))["types"] == ["impression", "click", "view", "sale"]
