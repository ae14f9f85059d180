"""Files that were given up come back on a real cluster, and the feed and the next invoice hear of it."""

from tests.backup import story
from tests.changes.test_gone_windows import follow
from tests.cluster import wait_until
from tests.dashboard.pages import set_rates
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files, polls
from tests.serving.reading import MINUTE, ok, save


def test_a_node_returns_with_the_last_copies_after_they_were_given_up(start_cluster, tmp_path):
    def invoice(start):
        return ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + MINUTE}))

    cluster, minute, state = start_cluster(*QUICK), story.days_ago(5), tmp_path / "state"
    set_rates(cluster, "a1", cpc="1")
    save(cluster, sent := clicks(10, minute))
    copies = {path: path.read_bytes() for path in cluster.dir.glob("n2/files/0/*")}
    give_up_all_files(cluster, minute)
    follow(cluster, state)
    first = invoice(minute)
    assert (first["total"], bool(first["incomplete"])) == ("0.00", True)

    cluster.terminate(2)
    for path, contents in copies.items():
        path.write_bytes(contents)
    cluster.restart(2)
    window = wait_until(lambda: (each := ok(polls(cluster, minute))["windows"][0])["campaigns"] and each, "the counts")
    assert window["campaigns"]["c1"]["clicks"] == 10 and not window.get("incomplete")
    assert [row["clicks"] for row in follow(cluster, state)[0]] == [10]
    save(cluster, sent + clicks(1, minute))
    assert invoice(minute + MINUTE)["total"] == "11.00"
    assert not ok(cluster.post(f"/v1/invoices/{first['id']}/verify"))["ok"]
    audit = ok(cluster.post("/v1/audit", {"from": minute, "to": minute + MINUTE}))
    assert audit["ok"] and not audit.get("skipped")
