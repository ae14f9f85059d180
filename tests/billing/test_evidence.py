"""The records behind an invoice add up to it, whatever has happened since it was issued."""

import csv
import json
import os
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.billing import evidence
from kestrel.billing.money import CampaignRates, Rates
from kestrel.cli.evidence import Sums, periods_of
from kestrel.errors import KestrelError
from kestrel.settings import DAY_MINUTES
from kestrel.times import format_time, parse_minute
from tests.billing.accountant import Accountant
from tests.cluster import KESTREL, Cluster, event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.serving.world import HISTORY, START, World
from tests.storage.test_lost_files import delete_everywhere, names

HOUR = 60 * MINUTE


def records_of(world: World, invoice: dict, period: dict) -> pa.Table:
    minutes = parse_minute(period["from"], "from"), parse_minute(period["to"], "to")
    cursor, pages = evidence.Cursor(minutes[0]), []
    while cursor:
        job = evidence.Job.of(world.timeline, "a1", invoice["id"], period["invoice"], minutes, cursor)
        page, cursor = evidence.read_evidence(world.store, job)
        pages.append(page)
    return pa.concat_tables(pages)


def check(invoice: dict, period: dict, records: pa.Table) -> None:
    sums = Sums()
    sums.add(records)
    sums.check(invoice, period["invoice"])


@pytest.mark.parametrize("seed", range(4))
def test_evidence_adds_up_and_never_changes(tmp_path: Path, seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(evidence, "EVIDENCE_RECORDS", 9)
    monkeypatch.setattr(evidence, "DAY_MINUTES", DAY_MINUTES // 48)
    world = World(tmp_path, seed)
    accountant, at_issue, causes = Accountant(world), [], Counter()
    start = START - HISTORY
    for number in range(5):
        for _ in range(40):
            world.act()
        world.settle()
        rates = Rates("USD", cpm=str(1000 * number), cpc="0.4", campaigns={"c1": CampaignRates(cpc=str(number))})
        for minute in START - HISTORY, world.random.randrange(START + 5, max(START + 9, start)):
            accountant.set_rates(rates, minute)
        invoice, start = (
            accountant.shown(accountant.issue(start, world.timeline.exact_until)),
            world.timeline.exact_until,
        )
        causes.update(cause for each in invoice["adjustments"] for cause in each["causes"])
        for period in periods_of(invoice):
            at_issue.append((invoice, period, records_of(world, invoice, period)))
            check(*at_issue[-1])
        accountant.file()
    assert causes.keys() == {"amendment", "epoch", "rates"}
    for invoice, period, records in at_issue:
        assert records_of(world, invoice, period) == records
    invoice, period, records = next(each for each in at_issue if "valid" in each[2]["verdict"].to_pylist())
    valid = records["verdict"].to_pylist().index("valid")
    with pytest.raises(KestrelError, match="don't add up"):
        check(invoice, period, pa.concat_tables([records[:valid], records[valid + 1 :]]))


def test_finance_gets_a_file_that_later_changes_leave_alone(start_cluster: Callable[..., Cluster], tmp_path: Path):
    cluster = start_cluster("--partitions", "2", "--lateness", "1s", "--ahead", "1s")
    start, folder = this_minute() - 60 * HOUR, tmp_path / "out"
    folder.mkdir()
    finance = {"KESTREL_URL": cluster.gateways[1], "KESTREL_TOKEN": cluster.token("finance")}

    def issue(begin: int, end: int) -> str:
        return ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": begin, "to": end}))["id"]

    def write(invoice: str, name: str, *flags: str):
        command = [*KESTREL, "invoice", "evidence", invoice, "-o", str(folder / name), *flags]
        return subprocess.run(command, capture_output=True, text=True, env=os.environ | finance)

    def rows(invoice: str, *flags: str) -> list[dict[str, str]]:
        assert (result := write(invoice, "records.csv", *flags)).returncode == 0, result.stderr
        assert f"add up to invoice {invoice}" in result.stderr
        with (folder / "records.csv").open(newline="", encoding="utf-8") as file:
            return list(csv.DictReader(file))

    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "2.50", "cpc": "0.40"}))
    clicks = [event(f"k{n}", type="click", time=start + n * 12 * HOUR, publisher=f"p{n}") for n in range(3)]
    hostile = event("=1+1", campaign="@c", time=start + 1, user_agent=' -2,"é"\nx', note="+3")
    save(cluster, [*clicks, clicks[0], hostile, event("theirs", "a2", time=start)])
    first = issue(start, start + 30 * HOUR)
    at_issue = rows(first)
    assert [(row["id"], row["verdict"], row["billed"], row["cpc"]) for row in at_issue if row["id"] == "k0"] == [
        ("k0", "valid", "1", "0.40"),
        ("k0", "duplicate", "0", "0.40"),
    ]
    (row,) = (row for row in at_issue if row["type"] == "impression")
    assert (row["id"], row["campaign"], row["user_agent"]) == ("'=1+1", "'@c", '\' -2,"é"\nx')
    assert (row["time"], json.loads(row["extra"])) == (format_time(start + 1), {"note": "+3"})

    save(cluster, [event("late", type="click", time=start), event("own", time=start + 31 * HOUR)])
    assert cluster.post("/v1/epochs", {"rules": {"block_publishers": ["p1", "p2"]}, "replay_from": start}).status == 202
    wait_until(lambda: ok(cluster.get("/v1/epochs/2"))["state"] == "active", "the replay", timeout=200)
    second = issue(start + 30 * HOUR, start + 40 * HOUR)
    cluster.kill(0)
    assert rows(first) == at_issue
    assert write(second, "records.parquet").returncode == 0
    columns = ["invoice", "id", "epoch", "verdict", "rule", "earlier_verdict", "billed"]
    assert {tuple(row.values()) for row in pq.read_table(folder / "records.parquet", columns=columns).to_pylist()} == {
        (first, "k0", 2, "valid", None, "valid", 0),
        (first, "k0", 2, "duplicate", None, "duplicate", 0),
        (first, "k1", 2, "invalid", "block_publishers", "valid", -1),
        (first, "k2", 2, "invalid", "block_publishers", "valid", -1),
        (first, "late", 2, "valid", None, None, 1),
        (second, "own", 2, "valid", None, None, 1),
    }
    path = f"/v1/invoices/{first}/evidence"
    assert cluster.get(path, token=cluster.token("advertiser", "a1")).status == 403
    assert [cluster.get(path, query).status for query in ({"after": "1-1"}, {"period": second})] == [422, 404]

    cluster.restart(0)
    cluster.wait_healthy()
    ok(cluster.post("/v1/settings", {"retention": "48h", "cut": True, "accept_loss": True}))
    wait_until(lambda: cluster.get(path).status == 410, "the first period to expire")
    kept = {file.name: file.read_bytes() for file in folder.iterdir()}
    for invoice, advice in (first, "have expired"), (second, "--skip-expired"):
        failed = write(invoice, "records.csv")
        assert failed.returncode == 1 and advice in failed.stderr, failed.stderr
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == kept
    assert [row["id"] for row in rows(second, "--skip-expired")] == ["own"]


def test_lost_records_are_named_and_leave_no_file(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster, start = start_cluster("--partitions", "1"), this_minute() - 200 * HOUR
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD"}))
    save(cluster, [event("e1", time=start)])
    invoice = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + HOUR}))["id"]
    cluster.stop()
    (name,) = names(cluster, ".parquet")
    delete_everywhere(cluster, name)
    cluster.start()
    path = f"/v1/invoices/{invoice}/evidence"
    wait_until(lambda: (reply := cluster.get(path)).status == 503 and name in reply.json()["detail"], "its name")
    wait_until(lambda: cluster.post("/v1/lost-files/accept", {"file": name}).status == 200, "the loss to be accepted")
    failed = cluster.cli("invoice", "evidence", invoice, "-o", str(tmp_path / "records.parquet"))
    assert failed.returncode == 1 and "are gone" in failed.stderr and name in failed.stderr, failed.stderr
    assert not list(tmp_path.glob("*records*"))
