"""A small history with everything that must survive: late and repeated events, rates, an invoice."""

import json
import time

from tests.cluster import event, wait_until
from tests.serving.reading import ok, save

FLAGS = ("--partitions", "2", "--lateness", "1s", "--ahead", "1s")
ADVERTISERS = [f"a{number}" for number in range(4)]
HOUR = 3_600_000
DAY = 24 * HOUR
RULES = {"block_publishers": ["bad"]}


def days_ago(days):
    return (int(time.time()) * 1000 // DAY - days) * DAY


def history(start, prefix="h", count=240):
    """Spread over two days. Every tenth event is sent twice."""
    events = [
        event(
            f"{prefix}{n}",
            ADVERTISERS[n % len(ADVERTISERS)],
            f"c{n % 3}",
            type="click" if n % 7 == 0 else "impression",
            time=start + n * 2 * DAY // count,
            publisher="bad" if n % 5 == 0 else "good",
            user=f"u{n % 11}",
        )
        for n in range(count)
    ]
    return events + events[::10]


def fill(cluster, start):
    """Returns the invoice of a0's first day."""
    save(cluster, history(start))
    ok(cluster.request("PUT", "/v1/advertisers/a0/rates", {"currency": "USD", "cpm": "2500", "cpc": "0.40"}))
    return wait_until(lambda: ok(cluster.post("/v1/invoices", {"advertiser": "a0", "from": start, "to": start + DAY})))


def read(cluster, path, query=None):
    return wait_until(lambda: (reply := cluster.get(path, query)).status == 200 and reply, path)


def counts(cluster, start, end, step="hour"):
    """For each advertiser, its windows that hold anything."""
    found = {}
    for advertiser in ADVERTISERS:
        answer = read(cluster, "/v1/counts", {"advertiser": advertiser, "from": start, "to": end, "step": step}).json()
        found[advertiser] = {each["start"]: each["campaigns"] for each in answer["windows"] if each["campaigns"]}
    return found


def raw_log(cluster, start, end):
    queries = [{"advertiser": advertiser, "from": start, "to": end} for advertiser in ADVERTISERS]
    return [json.loads(line) for query in queries for line in read(cluster, "/v1/log", query).body.splitlines()]


def total(found, *names):
    tallies = [tally for windows in found.values() for window in windows.values() for tally in window.values()]
    return sum(tally[name] for tally in tallies for name in names or tally)


def check_books(cluster, invoice, start, end):
    assert read(cluster, f"/v1/invoices/{invoice['id']}").json() == invoice
    assert wait_until(lambda: ok(cluster.post(f"/v1/invoices/{invoice['id']}/verify")))["ok"]
    audit = wait_until(lambda: ok(cluster.post("/v1/audit", {"from": start, "to": end})))
    assert audit["differences"] == [], audit


def reach(cluster, epoch, state):
    wait_until(lambda: ok(cluster.get(f"/v1/epochs/{epoch}"))["state"] == state, f"epoch {epoch} to be {state}", 240)


def run(cluster, *arguments):
    result = cluster.cli(*map(str, arguments), "--json", timeout=400)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def confirm(cluster):
    assert (result := cluster.cli("cluster", "confirm")).returncode == 0, result.stderr


def restore(cluster, backup):
    """Keeps the tokens, and confirms."""
    outcome = run(cluster, "restore", backup, "--keep-tokens")
    confirm(cluster)
    return outcome


def refusal(cluster, *arguments):
    result = cluster.cli(*map(str, arguments))
    assert result.returncode == 1 and "Traceback" not in result.stderr, result.stderr
    return result.stderr
