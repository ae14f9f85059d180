"""Runs two real ad logs through real clusters, and compares every minute with DuckDB over the original files.

    python checks/ipinyou.py DATA

DATA holds `ipinyou/imp.*.gz`, `ipinyou/clk.*.gz` and `avazu/avazu_sample.txt`; `docs/import.md` names their sources.
"""

import argparse
import json
import sys
import tempfile
import time
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import duckdb

sys.path.insert(0, str(Path(__file__).parent.parent))

from kestrel.client import Access, Client
from tests.cluster import Cluster

DAY_MS = 86_400_000
IPINYOU_DAY = 1_382_313_600_000  # 2013-10-21, UTC
AVAZU_DAY = IPINYOU_DAY + 365 * DAY_MS
IPINYOU = [
    *("--no-header", "--map", "id=1,time=2,type=3,user=4,user_agent=5,ip=6,publisher=10,campaign=19,advertiser=23"),
    *("--map", "region=7,creative=19,price=21"),
    *("--value", "type:1=impression", "--value", "type:2=click", "--null", "null", "--null", "Na"),
    *("--time-format", "%Y%m%d%H%M%S%f", "--tz", "Asia/Shanghai"),
]
MEASURES = ["replay", "--sum", "impression=price", "--view", "regions=region,creative", "--yes"]
RATES = {"currency": "CNY", "prices": {"impression": {"of_sum": "0.00001"}}}
AVAZU = [
    *("--map", "time=hour,campaign=C17,user=device_id", "--set", "advertiser=avazu", "--click-column", "click"),
    *("--time-format", "%y%m%d%H", "--tz", "UTC"),
]
# Repeats of a bid id share their minute and creative in these files, so counting distinct ids is the whole definition.
QUERY = """
    SELECT epoch_ms(strptime(column01[:12], '%Y%m%d%H%M') - INTERVAL 8 HOUR) AS minute, column18 AS campaign,
           count(DISTINCT column00) FILTER (column02 = '1'), count(DISTINCT column00) FILTER (column02 = '2')
    FROM read_csv(?, delim = '\t', quote = '', header = false, all_varchar = true)
    GROUP BY ALL
"""
PRICES_QUERY = """
    WITH lines AS (
        SELECT *, row_number() OVER () AS line
        FROM read_csv(?, delim = '\t', quote = '', header = false, all_varchar = true))
    SELECT column06, column18, count(*), sum(column20::INTEGER) FROM lines
    WHERE line IN (SELECT min(line) FROM lines WHERE column02 = '1' GROUP BY column00)
    GROUP BY ALL
"""


def require(holds: bool, failure: str) -> None:
    if not holds:
        sys.exit(f"FAILED: {failure}")


def load(cluster: Cluster, *arguments: str) -> dict:
    done = cluster.cli("import", *arguments, "--json", "--rejects", str(cluster.dir / "rejects"), timeout=600)
    require(done.returncode == 0, done.stderr)
    return json.loads(done.stdout)


def check_ipinyou(cluster: Cluster, files: list[str], shift_days: int, kind: str, *flags: str) -> None:
    expected = {row[:2]: row[2:] for row in duckdb.execute(QUERY, [files]).fetchall()}
    start = IPINYOU_DAY + shift_days * DAY_MS
    for attempt in "first", "second":
        summary = load(cluster, *files, *IPINYOU, "--shift", f"{shift_days}d", *flags)
        with Client(Access.from_dir(cluster.dir)) as client:
            windows = client.counts("2821", start, start + DAY_MS)["windows"]
        served = {}
        for window in windows:
            require(window["kind"] == kind, f"{window['start']} is {window['kind']}")
            minute = int(datetime.fromisoformat(window["start"]).timestamp()) * 1000 - shift_days * DAY_MS
            for campaign, tally in window["campaigns"].items():
                served[minute, campaign] = (tally["impressions"], tally["clicks"])
        require(served == expected, f"these differ: {sorted(served.items() ^ expected.items())[:10]}")
        totals = tuple(map(sum, zip(*served.values(), strict=True)))
        require(totals == (9960, 433), f"the totals are {totals}")
        print(
            f"iPinYou, {kind}, moved by {shift_days} days, {attempt} import ({summary['seconds']:.1f} s): "
            f"{totals[0]:,} impressions, {totals[1]} clicks; all {len(served):,} (minute, creative) rows equal DuckDB's"
        )


def check_prices(cluster: Cluster, files: list[str], shift_days: int, kind: str) -> None:
    """The log's paid prices are in fen for a thousand impressions."""
    start = IPINYOU_DAY + shift_days * DAY_MS
    expected = {row[:2]: row[2:] for row in duckdb.execute(PRICES_QUERY, [files]).fetchall()}
    with Client(Access.from_dir(cluster.dir)) as client:
        (window,) = client.counts("2821", start, start + DAY_MS, step="total", view="regions")["windows"]
        impressions = {tuple(row["key"]): row["types"]["impression"] for row in window["rows"] if row["impressions"]}
        served = {key: (each["count"], Decimal(each["sum"])) for key, each in impressions.items()}
        require(served == expected, f"these differ: {sorted(served.items() ^ expected.items())[:10]}")
        print(f"iPinYou, {kind}: the impressions and paid prices of {len(served)} pairs of region and creative")
        if kind == "exact":
            client.set_rates("2821", RATES)
            invoice = client.invoice("2821", (start, start + DAY_MS))
            for line in invoice["lines"]:
                paid = sum(price for (_, creative), (_, price) in expected.items() if creative == line["campaign"])
                require(Decimal(line["amount"]) == round(Decimal(paid) / 100_000, 2), f"{line} is not {paid} / 100,000")
            lines = len(invoice["lines"])
            print(
                f"iPinYou, a campaign for each creative: {lines} lines, each right to the fen, {invoice['total']} CNY"
            )


def check_bill(cluster: Cluster, files: list[str], shift_days: int) -> None:
    """As one campaign, whose creatives are only keys of the view, the bill has one line and is rounded once."""
    start = IPINYOU_DAY + shift_days * DAY_MS
    paid = Decimal(sum(row[3] for row in duckdb.execute(PRICES_QUERY, [files]).fetchall())) / 100_000
    flags = [flag.replace(",campaign=19,advertiser=23", ",campaign=23") for flag in IPINYOU]
    load(cluster, *files, *flags, "--set", "advertiser=whole", "--shift", f"{shift_days}d")
    with Client(Access.from_dir(cluster.dir)) as client:
        client.set_rates("whole", RATES)
        total = client.invoice("whole", (start, start + DAY_MS))["total"]
    require(Decimal(total) == round(paid, 2), f"the invoice is for {total}, and the log's prices add up to {paid}")
    print(f"iPinYou, as one campaign: its own prices add up to {paid} CNY, and it is invoiced {total}")


def check_avazu(cluster: Cluster, file: Path) -> None:
    load(cluster, str(file), *AVAZU, "--without", "price")
    ids = [line.partition(",")[0] for line in file.read_text().splitlines()[1:]]
    with Client(Access.from_dir(cluster.dir)) as client:
        (window,) = client.counts("avazu", AVAZU_DAY, AVAZU_DAY + DAY_MS, step="total")["windows"]
        logged = [record["event"] for record in client.log("avazu", AVAZU_DAY, AVAZU_DAY + DAY_MS)]
    totals = [sum(tally[name] for tally in window["campaigns"].values()) for name in ("impressions", "clicks")]
    require(totals == [100, 20], f"Avazu's totals are {totals}")
    require([each["id"] for each in logged if each["type"] == "impression"] == ids, "Avazu's ids changed")
    print("Avazu, exact: 100 impressions, 20 clicks; the raw log holds every id digit for digit")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    data = parser.parse_args().data
    files = sorted(map(str, data.glob("ipinyou/*.gz")))
    require(len(files) == 2, f"{data}/ipinyou should hold two .gz files")
    to_yesterday = (int(time.time() * 1000) - IPINYOU_DAY) // DAY_MS - 1
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(Path(folder, "live"), "--lateness", "3d") as cluster:
            cluster.cli(*MEASURES).check_returncode()
            check_ipinyou(cluster, files, to_yesterday, "provisional")
            check_prices(cluster, files, to_yesterday, "provisional")
        with Cluster(Path(folder, "late"), "--retention", f"{to_yesterday + 30}d") as cluster:
            check_ipinyou(cluster, files, to_yesterday, "exact")
            cluster.cli(*MEASURES, "--from", "3d").check_returncode()
            check_prices(cluster, files, to_yesterday, "exact")
            check_bill(cluster, files, to_yesterday)
            check_ipinyou(cluster, files, 0, "exact", "--count-again")  # The same files, now at their own times.
            check_avazu(cluster, data / "avazu" / "avazu_sample.txt")


if __name__ == "__main__":
    main()
