"""`kestrel measure`, and what an order says when it is refused or left unfinished."""

import json
import signal

import pytest

from kestrel.cli import epochs
from kestrel.cli.main import main
from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, order
from tests.serving.reading import MINUTE, ok, save

DAY = story.days_ago(3)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(*QUICK)


def run(cluster, *words):
    done = cluster.cli(*words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_cheap_impressions_are_billed_in_full_and_a_misnamed_sum_replaces_nothing(cluster):
    assert "no sums or views" in run(cluster, "measure")
    run(cluster, "measure", "--sum=impression=price", "--from=5d", "--yes")
    ok(
        cluster.request(
            "PUT", "/v1/advertisers/cheap/rates", {"currency": "USD", "prices": {"impression": {"of_sum": "1000"}}}
        )
    )
    save(cluster, [event(f"e{n}", "cheap", time=DAY, price="0.0000125") for n in range(201)])
    invoice = wait_until(
        lambda: ok(cluster.post("/v1/invoices", {"advertiser": "cheap", "from": DAY, "to": DAY + MINUTE}))
    )
    assert (invoice["total"], invoice["lines"][0]["types"]["impression"]["sum"]) == ("2.51", "0.0025125")
    assert ok(cluster.get(path := f"/v1/invoices/{invoice['id']}")) == invoice
    assert ok(cluster.get(f"{path}?type_amounts=true"))["lines"][0]["type_amounts"] == {"impression": "2.5125"}

    refused = cluster.cli("measure", "--sum=impression=cost", "--from=5d", "--yes")
    assert refused.returncode == 1 and "'price'" in refused.stderr and "--new-field" in refused.stderr
    assert json.loads(run(cluster, "measure", "--json"))["sums"] == {"impression": "price"}
    run(cluster, "replay", "--sum=impression=cost", "--new-field", "--yes")
    assert run(cluster, "measure").splitlines()[-1].split() == ["sum", "impression", "cost", "9"]


def test_a_preview_rounds_its_total_once(cluster):
    names = [f"small{n}" for n in range(5)]
    for name in names:
        ok(cluster.request("PUT", f"/v1/advertisers/{name}/rates", {"currency": "USD", "cpm": "4"}))
    save(cluster, [event("e", name, time=DAY, publisher="bot") for name in names])
    number = order(cluster, "staged", add={"block_publishers": ["bot"]}, replay_from=DAY, activate=False)
    preview = ok(cluster.get(f"/v1/epochs/{number}/preview"))
    ok(cluster.post(f"/v1/epochs/{number}/cancel"))
    assert preview["total"]["money"] == {"USD": "-0.02"}
    assert [(each["amount"], "unrounded" in each) for each in preview["advertisers"]] == [("0.00", False)] * 5


@pytest.mark.parametrize("command", ["measure", "replay"])
def test_an_interrupted_order_ends_by_itself_or_says_how_to_end_it(cluster, command, monkeypatch, capsys):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    monkeypatch.setattr(epochs, "_watch", interrupt)
    words = [command, f"--view={command}=country", "--from=4d", "--yes", f"--dir={cluster.dir}"]
    assert main(words) == 128 + signal.SIGINT
    number, said = ok(cluster.get("/v1/epochs"))["epochs"][-1]["epoch"], capsys.readouterr().err
    if command == "replay":
        assert "is not activated" in said and f"replay watch {number}" in said and f"replay cancel {number}" in said
        story.reach(cluster, number, "staged")
        refused = cluster.cli(*words[:-1]).stderr
        assert "until you decide" in refused and f"kestrel replay watch {number}" in refused
        run(cluster, "replay", "watch", str(number), "--yes")
    story.reach(cluster, number, "active")
