"""Every client command, run as a user runs it, against one real cluster."""

import calendar
import csv
import io
import json
import os
import pty
import signal
import subprocess
import time

import pyarrow.parquet as pq
import pytest

from kestrel.cli.main import COMMANDS
from kestrel.times import format_minute
from tests.cluster import KESTREL, event, wait_until

DAY_MS = 86_400_000
TODAY = int(time.time() * 1000) // DAY_MS * DAY_MS
MONTH_END = calendar.timegm((*time.gmtime(TODAY / 1000 - 86_400)[:2], 1, 0, 0, 0)) * 1000
MONTH = time.strftime("%Y-%m", time.gmtime(MONTH_END / 1000 - 1))


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster("--partitions", "2", "--lateness", "2s", "--ahead", "2s")


@pytest.fixture(autouse=True)
def scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def succeed(cluster, *arguments, **options):
    done = cluster.cli(*arguments, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def fail(done):
    assert done.returncode == 1 and "Traceback" not in done.stderr, done.stdout + done.stderr
    return done.stderr


def as_json(cluster, *arguments, **options):
    return json.loads(succeed(cluster, *arguments, "--json", **options))


def ndjson(events):
    return "".join(json.dumps(each) + "\n" for each in events)


def totals(cluster, advertiser):
    (window,) = as_json(cluster, "counts", advertiser, "--from", "70d", "--step", "total")["windows"]
    return {name: (tally["impressions"], tally["clicks"]) for name, tally in window["campaigns"].items()}


def with_environment(arguments, **variables):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("KESTREL_")}
    return subprocess.run([*KESTREL, *arguments], env=environment | variables, capture_output=True, text=True)


@pytest.mark.parametrize("command", COMMANDS)
def test_help_has_an_example(command):
    done = with_environment([command, "--help"])
    assert done.returncode == 0 and f"kestrel {command}" in done.stdout.partition("\n\n")[2]


def test_errors_say_what_to_do(cluster, tmp_path):
    url = cluster.gateways[0]
    assert "--dir" in fail(with_environment(["status"]))
    assert "kestrel up --dir nowhere" in fail(with_environment(["status", "--dir", "nowhere"]))
    assert "KESTREL_TOKEN" in fail(with_environment(["status"], KESTREL_URL=url))
    assert "token" in fail(with_environment(["status"], KESTREL_URL=url, KESTREL_TOKEN="wrong"))
    unused = f"http://127.0.0.1:{cluster.port + 55}"
    assert "can't connect" in fail(with_environment(["status"], KESTREL_URL=unused, KESTREL_TOKEN="t"))
    assert "absent.csv: No such file" in fail(cluster.cli("send", "absent.csv"))
    assert "--from 'soon' is not a time" in fail(cluster.cli("counts", "a1", "--from", "soon"))
    for content, complaint in [
        ('{"block_publisher": []}', "did you mean 'block_publishers'"),
        ('{"block_publishers": "p7"}', "block_publishers"),
        ('{"block_ips": [], "block_ips": []}', "appears twice"),
        ('{\n"block_ips": [],\n}', "line 3"),
        ('{"block_ips": ["10.0.0.0/99"]}', "10.0.0.0/99"),
    ]:
        (tmp_path / "rules.json").write_text(content)
        assert complaint in fail(cluster.cli("replay", "rules.json"))


def test_status(cluster):
    cluster.wait_healthy()
    assert "3 of 3 nodes up" in succeed(cluster, "status")
    assert len(as_json(cluster, "status")["partitions"]) == 2


def test_tokens_work_as_their_kind_and_can_be_revoked(cluster, tmp_path):
    ingest, own = succeed(cluster, "token", "ingest"), succeed(cluster, "token", "advertiser", "tok")
    assert ingest.count("\n") == own.count("\n") == 1
    (tmp_path / "e.ndjson").write_text(ndjson([event("e1", "tok")]))

    def run(token, *arguments):
        return with_environment(arguments, KESTREL_URL=",".join(cluster.gateways), KESTREL_TOKEN=token)

    assert run(ingest, "send", "e.ndjson").returncode == run(own, "counts", "tok").returncode == 0
    fail(run(own, "send", "e.ndjson"))
    fail(run(own, "counts", "another"))
    succeed(cluster, "token", "revoke", own.strip())
    wait_until(lambda: run(own, "counts", "tok").returncode == 1, "the token to be revoked")


def test_send_saves_the_good_rows_and_reports_the_bad_by_line(cluster, tmp_path):
    lines = ndjson([event("e1", "send"), event("e1", "send"), event("e2", "send", time=1767225600)]) + "\n{oops\n"
    done = cluster.cli("send", "-", "--wait", "--json", input=lines)
    assert "line 3" in fail(done)
    assert json.loads(done.stdout).items() >= {"saved": 2, "pending": 0, "rejected": 2}.items()
    rejects = [json.loads(line) for line in (tmp_path / "stdin.rejects.ndjson").read_text().splitlines()]
    assert [each["line"] for each in rejects] == [3, 5] and rejects[1]["content"] == "{oops"
    assert totals(cluster, "send") == {"c1": (1, 0)}


def test_an_interrupted_import_is_completed_by_running_it_again(cluster, tmp_path):
    rows = [f"{2**64 + n},impression,imp,c{n % 2},{TODAY - 2 * DAY_MS + n * 500},{'x' * 100}\n" for n in range(60_000)]
    content = "id,type,advertiser,campaign,time,padding\n" + "".join(rows)
    command = [*KESTREL, "import", "-", "--dir", str(cluster.dir)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as first:
        first.stdin.write(content[: len(content) * 2 // 3])
        first.stdin.flush()
        wait_until(lambda: totals(cluster, "imp"), "the first events")
        first.send_signal(signal.SIGINT)
        assert first.wait(30) == 130
        advice = first.stderr.read()
    assert "Traceback" not in advice
    line = advice.partition("--from-line ")[2].split()[0]
    (tmp_path / "history.csv").write_text(content)
    assert as_json(cluster, "import", "history.csv", "--from-line", line)["saved"] == 60_000 + 2 - int(line)
    assert totals(cluster, "imp") == {"c0": (30_000, 0), "c1": (30_000, 0)}
    assert as_json(cluster, "import", "history.csv")["saved"] == 60_000
    assert totals(cluster, "imp") == {"c0": (30_000, 0), "c1": (30_000, 0)}
    audit = as_json(cluster, "audit", "imp", "--from", "4d")
    assert (audit["ok"], audit["events"]) == (True, 60_000)
    assert succeed(cluster, "audit", "--from", "4d").startswith("OK")


def test_names_stay_text_in_terminals_urls_and_spreadsheets(cluster, tmp_path):
    advertiser, names = "../a&b=c#d %2F é", ["=1+1", "\x1b[2J[red]x\n\u202e"]
    start = TODAY - 9 * DAY_MS
    events = [event(f"e{n}", advertiser, names[n % 2], time=start + n * 3_600_000) for n in range(8 * 24)]
    succeed(cluster, "import", "-", input=ndjson(events))
    table = succeed(cluster, "counts", advertiser, "--from", "10d", "--step", "day")
    assert "\\x1b[2J[red]x\\n\\u202e" in table and "\x1b" not in table
    assert as_json(cluster, "invoice", "rates", advertiser, "--currency", "EUR")["currency"] == "EUR"

    span = ["--from", str(start), "--to", str(start + 8 * DAY_MS)]
    rows = list(csv.DictReader(io.StringIO(succeed(cluster, "export", advertiser, *span, "--step", "hour"))))
    assert [row["campaign"] for row in rows] == ["'=1+1", names[1]] * 96
    assert {(row["kind"], row["epoch"], row["impressions"]) for row in rows} == {("exact", "1", "1")}

    succeed(cluster, "export", advertiser, *span, "-o", "minutes.parquet")
    minutes = pq.read_table(tmp_path / "minutes.parquet").to_pydict()
    assert [each.timestamp() * 1000 for each in minutes["start"]] == list(range(start, start + 8 * DAY_MS, 60_000))
    assert (sum(minutes["impressions"]), set(minutes["campaign"])) == (192, {None, *names})

    days = as_json(cluster, "export", "--all", *span, "--step", "day", "--tz", "Asia/Kolkata", "--skip-empty")
    assert sum(row["impressions"] for row in days if row["advertiser"] == advertiser) == 192

    assert succeed(cluster, "export", advertiser, *span, "--step", "day", "-o", "-").startswith("advertiser,")
    assert succeed(cluster, "export", advertiser, *span, "--step", "day", "--bom").startswith("\ufeffadvertiser,")
    fail(cluster.cli("export", advertiser, "--from", "200d", "-o", "expired.csv"))
    assert [path.name for path in tmp_path.iterdir()] == ["minutes.parquet"]


def test_counts_can_be_followed(cluster):
    command = [*KESTREL, "counts", "follow", "--follow", "--dir", str(cluster.dir)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as following:
        try:
            cluster.send([event("e1", "follow")])
            assert "1 impressions" in following.stdout.readline()
        finally:
            following.send_signal(signal.SIGINT)
        assert (following.wait(30), following.stderr.read()) == (130, "kestrel: interrupted\n")


def test_a_month_is_billed_replayed_adjusted_and_rolled_back(cluster, tmp_path):
    clicks = [
        event(f"e{n}", f"bill{n % 3}", type="click", time=MONTH_END - DAY_MS + n, publisher="bot" if n < 30 else "ok")
        for n in range(90)
    ]
    succeed(cluster, "import", "-", input=ndjson(clicks))
    assert "--currency" in fail(cluster.cli("invoice", "rates", "bill0"))
    succeed(cluster, "invoice", "rates", "bill0", "--currency", "USD", "--cpc", "0.10")
    own = "--campaign", "c1", "--cpc", "0.50", "--from", f"{MONTH}-01"
    assert "0.50" in succeed(cluster, "invoice", "rates", "bill0", *own)
    (tmp_path / "rates.toml").write_text('currency = "USD"\ncpc = "1"')
    succeed(cluster, "invoice", "rates", "bill1", "--file", "rates.toml")

    first = as_json(cluster, "invoice", "issue", "bill0", "--month", MONTH)
    run = as_json(cluster, "invoice", "issue", "--all", "--month", MONTH)
    assert run["totals"]["USD"] == "45.00" and "bill2" in run["without_rates"]
    assert first["id"] in [each["id"] for each in run["invoices"]]
    assert as_json(cluster, "invoice", "issue", "--all", "--month", MONTH) == run
    printed = cluster.cli("invoice", "issue", "--all", "--month", MONTH).stdout.splitlines()
    assert [line.split()[0] for line in printed[1:-1]] == [each["id"] for each in run["invoices"]]
    assert "failed" in fail(cluster.cli("invoice", "issue", "--all", "--month", time.strftime("%Y-%m", time.gmtime())))
    assert first["id"] in succeed(cluster, "invoice", "list", "bill0")
    assert "15.00" in succeed(cluster, "invoice", "show", first["id"])

    (tmp_path / "rules.json").write_text('{"block_publishers": ["bot"]}')
    since = ["--from", str(MONTH_END - 2 * DAY_MS)]
    staged = succeed(cluster, "replay", "rules.json", *since, "--note", "bots", stdin=subprocess.DEVNULL)
    assert "-30 clicks" in staged and "-15.00 USD" in staged and "kestrel replay activate 2" in staged
    assert totals(cluster, "bill0") == {"c1": (0, 30)}
    assert as_json(cluster, "replay", "show")["preview"]["advertisers_affected"] == 3
    assert as_json(cluster, "replay", "cancel")["state"] == "cancelled"

    succeed(cluster, "replay", "rules.json", *since, "--no-wait")
    succeed(cluster, "replay", "pause")
    succeed(cluster, "replay", "resume", "--no-wait")
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"y\n")
    assert "Epoch 3 is active" in succeed(cluster, "replay", "watch", stdin=terminal, timeout=300)
    os.close(keyboard)
    os.close(terminal)
    assert totals(cluster, "bill0") == {"c1": (0, 20)}

    period = ["--from", str(MONTH_END), "--to", format_minute(MONTH_END // 60_000 + 60)]
    second = as_json(cluster, "invoice", "issue", "bill0", *period)
    assert second["total"] == "-5.00"
    for invoice in first, second:
        assert succeed(cluster, "invoice", "verify", invoice["id"]).startswith("OK")

    assert as_json(cluster, "replay", "rollback", "--yes", timeout=300)["state"] == "active"
    assert totals(cluster, "bill0") == {"c1": (0, 30)}
    assert "rollback to epoch 1" in succeed(cluster, "replay", "list")


def test_a_replay_is_still_the_one_meant_after_a_newer_block(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    (tmp_path / "rules.json").write_text('{"block_publishers": ["bot"]}')
    (tmp_path / "feed.txt").write_text("203.0.113.9")
    succeed(cluster, "replay", "rules.json", "--from", "1d", stdin=subprocess.DEVNULL)
    succeed(cluster, "replay", "--add", "block_ips=feed.txt", "--yes")
    assert "history" in fail(cluster.cli("replay", "activate"))
    succeed(cluster, "replay", "--add", "block_users=feed.txt", stdin=subprocess.DEVNULL)
    assert "epochs 2, 4" in fail(cluster.cli("replay", "cancel"))
    succeed(cluster, "replay", "cancel", "4")
    assert as_json(cluster, "replay", "cancel")["epoch"] == 2
    assert as_json(cluster, "replay", "show")["epoch"] == 4
