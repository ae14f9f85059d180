"""Who made a change, and what became of the tokens that an admin issued."""

import os
import subprocess

from tests.cluster import KESTREL, wait_until
from tests.serving.reading import MINUTE, ok, this_minute


def issue(cluster, kind, name, token=None, **more):
    return cluster.post("/v1/tokens", {"kind": kind, "name": name, **more}, token=token).json()


def test_only_admins_see_who_set_rates_and_issued_an_invoice(shared_cluster):
    cluster, clerk = shared_cluster, issue(shared_cluster, "finance", "month's end")
    by, own = {"id": clerk["id"], "name": "month's end"}, cluster.token("advertiser", "a1")
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD"}, token=clerk["token"]))
    order = {"advertiser": "a1", "from": this_minute() - 90 * MINUTE, "to": this_minute() - 60 * MINUTE}
    invoice = wait_until(lambda: ok(cluster.post("/v1/invoices", order, token=clerk["token"])))
    history, path = "/v1/advertisers/a1/rates/history", f"/v1/invoices/{invoice['id']}"
    assert ok(cluster.get(history))["history"][0]["by"] == by
    assert ok(cluster.get(path)) == ok(cluster.post("/v1/invoices", order)) == invoice | {"by": by}
    for token in clerk["token"], own:
        assert not any(clerk["id"].encode() in cluster.get(each, token=token).body for each in (history, path))
    assert f"month's end (token {clerk['id']})" in cluster.cli("invoice", "show", invoice["id"]).stdout


def test_each_change_of_settings_names_its_token(shared_cluster):
    cluster, admins = shared_cluster, [issue(shared_cluster, "admin", name) for name in ("day", "night")]
    assert ok(cluster.get("/v1/settings")) == {
        "lateness": "10m",
        "retention": "100d",
        "counts_retention": "100d",
        "version": 0,
        "changes": [],
        "types": ["impression", "click"],
    }
    for admin, retention in zip(admins, ("110d", "120d"), strict=True):
        assert (
            ok(cluster.post("/v1/settings", {"retention": retention}, token=admin["token"]))["by"]["id"] == admin["id"]
        )
    changes = ok(cluster.get("/v1/settings"))["changes"]
    assert [(each["by"]["name"], each["before"]["retention"], each["after"]["retention"]) for each in changes] == [
        ("day", "100d", "110d"),
        ("night", "110d", "120d"),
    ]
    assert cluster.get("/v1/settings", token=cluster.token("analyst")).status == 403


def test_revoking_names_the_valid_tokens_that_came_from_it(shared_cluster):
    cluster, leaked = shared_cluster, issue(shared_cluster, "admin", "leaked")
    child = issue(cluster, "admin", "child", leaked["token"])
    ended = issue(cluster, "admin", "ended", leaked["token"])
    issue(cluster, "ingest", "grandchild", ended["token"])
    issue(cluster, "ingest", "unrelated")
    kept = ok(cluster.request("DELETE", f"/v1/tokens/{ended['id']}?keep_issued=true"))["issued"]
    assert [(each["name"], each["state"]) for each in kept] == [("grandchild", "valid")]
    shown = cluster.cli("token", "revoke", leaked["token"]).stdout
    assert child["id"] in shown and "grandchild" in shown and "unrelated" not in shown
    assert " ended " not in shown.split(":", 1)[1]


def test_a_token_that_its_issuer_cuts_short_says_so(shared_cluster):
    cluster, visitor = shared_cluster, issue(shared_cluster, "admin", "visitor", expires_in="1h")
    tokens = [issue(cluster, "ingest", "", visitor["token"], expires_in=life) for life in ("1m", "2h", None)]
    assert [each.get("cut_short", False) for each in (visitor, *tokens)] == [False, False, True, True]
    assert "(with its issuer)" in cluster.cli("token", "list").stdout
    env = os.environ | {"KESTREL_URL": cluster.gateways[0], "KESTREL_TOKEN": visitor["token"]}
    result = subprocess.run([*KESTREL, "token", "ingest"], env=env, capture_output=True, text=True, check=True)
    assert visitor["expires"] in result.stderr and len(result.stdout.split()) == 1
