"""Compares every exact minute that a running cluster serves with DuckDB's recount of its Parquet files.

python checks/duckdb_recount.py DIR     # the folder of `kestrel up` or `kestrel bench --dir`

The recount is examples/recount.sql, under the rules of the epoch that each window names. Every window of every
advertiser is fetched from `/v1/counts`, empty ones too, from the retention floor to the end of the exact minutes.
Send no late events and switch no epoch meanwhile. Exits with 1 if anything differs, or if there is nothing to compare.
"""

import argparse
import gc
import json
import os
import re
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import chain, groupby, pairwise, zip_longest
from multiprocessing import get_context
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlencode

import duckdb
import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec import Struct

from kestrel.counting.decode import partition_of
from kestrel.limits import WINDOWS_IN_ANSWER
from kestrel.times import format_minute, parse_minute

ROOT = Path(__file__).parents[1]
SET_UP = re.findall(r"```sql\n(.*?)```", (ROOT / "docs/archive.md").read_text(), re.S)[1]
QUERY = (ROOT / "examples/recount.sql").read_text()
LISTS = ("block_publishers", "block_servers", "block_ips", "block_user_agents", "block_users")
DEFINITIONS = (1, 1_000_002)
TASK_RECORDS = 4_000_000
"""DuckDB takes about 500 bytes for each. One advertiser's week is never split, so a task may have more."""
FLOOR_MINUTES = 120
"""The floor may rise during a run, so this many minutes next to it are left out if no file reaches them."""
SHOWN = 20
PATIENCE_S = 300.0
REPORT_S = 30.0


class Counts(Struct, frozen=True, gc=False):
    impressions: int
    clicks: int
    invalid_impressions: int
    invalid_clicks: int


class Window(Struct, gc=False):
    start: str
    kind: str
    epoch: int
    campaigns: dict[str, Counts]


class Answer(Struct):
    floor: str
    exact_until: str
    windows: list[Window]


class Api(NamedTuple):
    gateway: str
    token: str

    def get(self, path: str, shape: Any = Any, **query: object) -> Any:
        request = urllib.request.Request(f"{self.gateway}/v1/{path}?{urlencode(query)}")
        request.add_header("Authorization", f"Bearer {self.token}")
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
                    return msgspec.json.decode(response.read(), type=shape)
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503) or time.monotonic() > deadline:
                    raise SystemExit(f"{request.full_url}: {error.read().decode()}") from None
            time.sleep(1)

    def counts(self, advertiser: str, start: int, end: int) -> Answer:
        return self.get("counts", Answer, advertiser=advertiser, to=end * 60_000, **{"from": start * 60_000})


class Archive(NamedTuple):
    path: str
    records: int
    start: int
    end: int

    def records_in(self, start: int, end: int) -> float:
        """If they are spread evenly."""
        return self.records * max(0, min(end, self.end) - max(start, self.start)) / (self.end - self.start)


class Task(NamedTuple):
    """Some minutes of the advertisers from `low` up to `high`, of whom the cluster lists `listed`."""

    api: Api
    files: list[str]
    dedup_minutes: int
    start: int
    end: int
    low: str
    high: str | None
    listed: list[str]


def snapshot(nodes: list[Path], partition: int, folder: Path) -> list[Archive]:
    """Links to one copy of each finished file, so that compaction can't take it away. A link takes no space."""
    archives: dict[str, Archive] = {}
    # The second pass finds what was merged during the first.
    for path in chain.from_iterable(node.glob(f"files/{partition}/*.parquet") for node in nodes * 2):
        link = folder / f"{partition}-{path.name}"
        if path.name in archives:
            continue
        with suppress(FileNotFoundError, pa.ArrowInvalid):
            link.unlink(missing_ok=True)
            link.hardlink_to(path)
            footer = pq.read_metadata(link)
            column = footer.schema.names.index("time")
            times = [footer.row_group(group).column(column).statistics for group in range(footer.num_row_groups)]
            span = min(each.min for each in times) // 60_000, max(each.max for each in times) // 60_000 + 1
            archives[path.name] = Archive(str(link), footer.num_rows, *span)
    return list(archives.values())


def plan(api: Api, archives: list[Archive], margin: int, listed: list[str], start: int, end: int) -> Iterator[Task]:
    for first, last in pairwise([*range(start, end, WINDOWS_IN_ANSWER), end]):
        records = {archive.path: archive.records_in(first - margin, last + margin) for archive in archives}
        files = [path for path, count in records.items() if count]
        shares = max(1, min(len(listed), -int(-sum(records.values()) // TASK_RECORDS)))
        cuts = [len(listed) * share // shares for share in range(shares + 1)]
        # The ranges cover every possible name, so an advertiser that the cluster has lost is still recounted.
        bounds = ["", *(listed[cut] for cut in cuts[1:-1]), None]
        for (low, high), (begin, stop) in zip(pairwise(bounds), pairwise(cuts), strict=True):
            yield Task(api, files, margin, first, last, low, high, listed[begin:stop])


def recount(task: Task, epoch: int, start: int, end: int) -> Iterator[tuple[str, pa.Table]]:
    """Each advertiser's rows. An edit or an undo may have given the epoch's minutes several rule sets."""
    while start < end:
        order = task.api.get(f"epochs/{epoch}", advertiser=task.listed[0], at=start * 60_000)
        until = min(end, parse_minute(order["rules_until"])) if order["rules_until"] else end
        yield from recount_under(task, order, start, until)
        start = until


def recount_under(task: Task, order: dict[str, Any], start: int, end: int) -> Iterator[tuple[str, pa.Table]]:
    epoch, rules = order["epoch"], order["rules"]
    if rules.get("custom") or order["definition"] not in DEFINITIONS:
        raise SystemExit(f"epoch {epoch} has rules or a definition written in Python, which the query does not know")
    variables = {name: rules.get(name, []) for name in LISTS} | {"advertisers": [task.low, task.high]}
    with duckdb.connect(config={"threads": 1, "temp_directory": ""}) as database:
        database.execute(f"SET enable_progress_bar = false; {SET_UP}")
        for name, texts in (variables | {"files": task.files}).items():
            database.execute(f"SET VARIABLE {name} = $1::VARCHAR[]", [texts])
        database.execute("SET VARIABLE definition = $1", [order["definition"]])
        database.execute("SET VARIABLE minutes = $1", [[start, end]])
        database.execute("SET VARIABLE dedup_minutes = $1", [task.dedup_minutes])
        database.execute("SET VARIABLE max_clicks_per_user = $1", [rules.get("max_clicks_per_user")])
        table = database.sql(QUERY).to_arrow_table()
    seconds = table["start"].cast(pa.timestamp("s")).cast(pa.int64())
    table = table.set_column(2, "window", pc.subtract(pc.divide(seconds, 60), task.start))
    runs = pc.run_end_encode(table["advertiser"].combine_chunks())
    for name, (begin, stop) in zip(runs.values.to_pylist(), pairwise([0, *runs.run_ends.to_pylist()]), strict=True):
        yield name, table[begin:stop]


def check(task: Task) -> tuple[Counter[str], list[str]]:
    """What was compared, and the first differences."""
    gc.disable()
    starts = [format_minute(minute) for minute in range(task.start, task.end)]
    recounted: dict[str, list[pa.Table]] = defaultdict(list)
    epochs = [window.epoch for window in task.api.counts(task.listed[0], task.start, task.end).windows]
    for epoch, run in groupby(enumerate(epochs, task.start), lambda each: each[1]) if task.files else ():
        minutes = [minute for minute, _ in run]
        for name, table in recount(task, epoch, minutes[0], minutes[-1] + 1):
            recounted[name].append(table)

    labels = [(start, "exact", epoch) for start, epoch in zip(starts, epochs, strict=True)]
    totals: Counter[str] = Counter()
    differences: list[str] = []
    for name in sorted({*task.listed, *recounted}):
        windows = task.api.counts(name, task.start, task.end).windows
        if [(window.start, window.kind, window.epoch) for window in windows] != labels:
            raise SystemExit(f"{name}'s windows from {starts[0]} are not all there, exact, and of the epochs just seen")
        expected: dict[int, dict[str, Counts]] = defaultdict(dict)
        for table in recounted[name]:
            campaigns, places, *counts = (column.to_numpy().tolist() for column in table.columns[1:])
            for campaign, place, four in zip(campaigns, places, map(Counts, *counts), strict=True):
                expected[place][campaign] = four
            totals.update(rows=len(table), events=sum(map(sum, counts)))
        served = {place: window.campaigns for place, window in enumerate(windows) if window.campaigns}
        totals["windows"] += len(windows)
        for place in sorted(served.keys() | expected.keys()) if served != expected else ():
            if served.get(place, {}) != expected[place]:
                totals["different"] += 1
                found = f"served {served.get(place, {})}, recounted {expected[place]}"
                differences += [f"{name} at {starts[place]}: {found}"][: SHOWN - len(differences)]
    gc.enable()
    return totals, differences


def plan_cluster(directory: Path, links: Path, since: int) -> list[Task]:
    cluster = json.loads((directory / "cluster.json").read_text())
    apis = [Api(gateway, cluster["admin_token"]) for gateway in cluster["gateways"]]
    settings = apis[0].get("status")["settings"]
    names = sorted(each["advertiser"] for each in apis[0].get("advertisers")["advertisers"])
    nodes, plans, now = [Path(node["dir"]) for node in cluster["nodes"]], [], int(time.time()) // 60
    for partition in range(settings["partitions"]):
        # Any name shows a partition's watermarks, so one that lists no advertiser is checked too.
        candidates = chain(names, map(str, range(2**20)))
        probe = next(name for name in candidates if partition_of(name, settings["partitions"]) == partition)
        listed = [name for name in names if partition_of(name, settings["partitions"]) == partition] or [probe]
        answer = apis[0].counts(probe, now, now + 1)
        archives = snapshot(nodes, partition, links)
        floor, end = parse_minute(answer.floor), parse_minute(answer.exact_until)
        start = max(since, floor, min([floor + FLOOR_MINUTES, *(archive.start for archive in archives)]))
        margin = settings["dedup_window_ms"] // 60_000
        plans.append(list(plan(apis[partition % len(apis)], archives, margin, listed, start, end)))
        print(
            f"partition {partition}: {len(listed):,} advertisers, {format_minute(start)} to {format_minute(end)},"
            f" {sum(archive.records for archive in archives):,} records in {len(archives):,} files",
            flush=True,
        )
    # Partitions take turns, so that every leader is kept busy.
    return [task for turn in zip_longest(*plans) for task in turn if task]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--since", type=parse_minute, default=0, help="a whole minute (default: the retention floor)")
    processes = max(1, len(os.sched_getaffinity(0)) // 2)
    parser.add_argument("--processes", type=int, default=processes, help="of 2 to 6 GB each (default: %(default)s)")
    args = parser.parse_args()
    totals: Counter[str] = Counter()
    began = reported = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="recount-", dir=args.dir) as links,
        ProcessPoolExecutor(args.processes, get_context("spawn")) as pool,
    ):
        tasks = plan_cluster(args.dir, Path(links), args.since)
        for done, (compared, differences) in enumerate(pool.map(check, tasks), 1):
            for line in differences[: max(0, SHOWN - totals["different"])]:
                print(line, flush=True)
            totals += compared
            if time.monotonic() - reported > REPORT_S:
                reported = time.monotonic()
                print(f"{done} of {len(tasks)} parts, {totals['different']:,} windows differ", flush=True)
    print(
        f"compared {totals['windows']:,} windows of one minute, holding {totals['rows']:,} counts of a campaign and"
        f" {totals['events']:,} events, in {time.monotonic() - began:.0f} s: {totals['different']:,} windows differ"
    )
    return int(bool(totals["different"]) or not totals["events"])


if __name__ == "__main__":
    sys.exit(main())
