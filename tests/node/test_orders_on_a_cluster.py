"""Orders that name no rules, undo others or carry a notice, through the API and the command."""

import json
import time

from tests.cluster import event, wait_until

MINUTE = 60_000


def test_a_notice_reaches_only_those_whom_it_concerns_and_undo_brings_back_each_minutes_rules(start_cluster):
    cluster = start_cluster("--lateness", "1s", "--ahead", "1s", "--partitions", "1")
    first = (int(time.time()) // 60 - 100) * MINUTE
    events = [event(f"e{n}", time=first + n * MINUTE, publisher="bad") for n in range(2)]
    receipt = cluster.send([*events, event("e", "a2", time=first + MINUTE, publisher="good")]).json()["receipt"]
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json()["saved"])

    def reach(number, state):
        wait_until(lambda: cluster.get(f"/v1/epochs/{number}").json()["state"] == state, state, timeout=180)

    def refusal(body):
        reply = cluster.post("/v1/epochs", body)
        return reply.status, reply.json()["detail"]

    body = {"rules": {"block_publishers": ["bad"]}, "replay_from": first + MINUTE, "note": "a3 said", "notice": "bots"}
    assert cluster.post("/v1/epochs", body).status == 202
    reach(2, "active")
    for advertiser, notices in ("a1", {"2": "bots"}), ("a2", {}):
        assert cluster.get("/v1/epoch-notes", token=cluster.token("advertiser", advertiser)).json()["notes"] == notices
        assert cluster.get("/v1/epoch-notes", {"advertiser": advertiser}).json()["notes"] == notices
    assert cluster.get("/v1/epoch-notes").json()["notes"] == {"2": "a3 said"}

    assert refusal({"replay_from": first})[0] == 422
    assert "in the future" in refusal({"rules": {}, "replay_from": first + 200 * MINUTE})[1]
    assert refusal({"rules": {}, "based_on": 1})[0] == 409
    assert "64 bits" in refusal({"rules": {"custom": {"any": {"limit": 18446744073709551621}}}})[1]
    lists = {"block_servers": [f"s{n}" for n in range(5000)]}
    assert cluster.post("/v1/epochs", {"rules": lists, "activate": False}).json() == {"epoch": 3}
    assert cluster.post("/v1/epochs/3/cancel").json()["rules"] is None

    assert cluster.post("/v1/epochs", {"rules": {"block_publishers": ["good"]}, "replay_from": first}).status == 202
    reach(4, "active")
    staged = json.loads(cluster.cli("replay", "rollback", "--json", input="").stdout)
    assert (staged["undo"], staged["rules"]) == (4, {"block_publishers": ["bad"]})
    changes = {each["advertiser"]: each["impressions"] for each in staged["preview"]["advertisers"]}
    assert changes == {"a1": -1, "a2": 1}, "the first minute had no rules, and gets none"
