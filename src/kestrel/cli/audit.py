"""Recount a range from the raw log, and compare it with the exact counts that are served.

The exit status is 1 if any count differs. Minutes that are still provisional are not compared.

examples:
  kestrel audit --from 1d --dir data
  kestrel audit acme --from 2026-12-01 --to 2027-01-01 --json
"""

import argparse
import time
from collections.abc import Iterator
from typing import Any

from kestrel.cli import options
from kestrel.cli.output import print_json, print_table, say
from kestrel.cli.progress import Progress
from kestrel.client import Client
from kestrel.serving.table import Table, types_in
from kestrel.settings import DAY_MINUTES
from kestrel.times import format_minute, parse_minute
from kestrel.words import plural

LISTED = 100
RECOUNT_S = 6 * 3600
QUICK_S = 3.0
MOST_DAYS = 16


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("advertiser", nargs="?", help="default: all")
    options.add_range(parser, default_start="1h")
    options.add_cluster(parser)


def run(args: argparse.Namespace) -> int:
    start, end = options.range_of(args)
    with Client(options.access(args)) as client:
        result = _audit(client, args.advertiser, start, end)
    if args.json:
        print_json(result)
    else:
        _print_result(result, start, end)
    return 0 if result["ok"] else 1


def _stretches(start: int, end: int) -> Iterator[tuple[int, int]]:
    """Whole days, which keep requests short and show progress. Quiet days share files, so quick ones go together."""
    days = 1
    while start < end:
        last = min(end, (start // DAY_MINUTES + days) * DAY_MINUTES)
        began = time.monotonic()
        yield start, last
        start, days = last, min(2 * days, MOST_DAYS) if time.monotonic() - began < QUICK_S else 1


def _audit(client: Client, advertiser: str | None, start: int, end: int) -> dict[str, Any]:
    result: dict[str, Any] = {
        "ok": True,
        "advertiser": advertiser,
        "from": format_minute(start),
        "to": format_minute(end),
    }
    result |= {"exact_until": result["to"], "rows": 0, "events": 0, "sampled": 0, "different": 0, "differences": []}
    result["skipped"] = []
    with Progress("auditing") as progress:
        for first, last in _stretches(start, end):
            body = {"from": format_minute(first), "to": format_minute(last), "advertiser": advertiser}
            part = client.call("POST", "/v1/audit", body, silence=RECOUNT_S)
            result["ok"] &= part["ok"]
            for key in "rows", "events", "sampled", "different", "differences":
                result[key] += part[key]
            result["skipped"] += [each for each in part["skipped"] if each not in result["skipped"]]
            del result["differences"][LISTED:]
            progress.show(last - start, end - start, plural(result["events"], "event"))
            if parse_minute(part["exact_until"]) < last:
                result["exact_until"] = min(result["exact_until"], part["exact_until"])
            if parse_minute(part["exact_until"]) + DAY_MINUTES < last:
                break
    return result


def _differing(served: dict[str, Any], recounted: dict[str, Any]) -> list[tuple[str, Any, Any]]:
    """Each count's name, with both its values."""
    table = Table().with_types(types_in({"rows": [served, recounted]}))
    counts = zip(table.count_columns, table.counts(served), table.counts(recounted), strict=True)
    return [(name, one, other) for name, one, other in counts if one != other]


def _print_result(result: dict[str, Any], start: int, end: int) -> None:
    if result["differences"]:
        print_table(
            ("advertiser", "campaign", "minute", ">epoch", "count", ">served", ">recounted"),
            (
                (
                    each["advertiser"],
                    each["campaign"] or f"view {each['view']}: {each['key']}",
                    each["start"],
                    each["epoch"],
                    *counts,
                )
                for each in result["differences"]
                for counts in _differing(each["served"], each["recounted"])
            ),
        )
    compared = f"{plural(result['rows'], 'row')} of counts, from {plural(result['events'], 'event')}"
    exact_until = parse_minute(result["exact_until"])
    if not result["ok"]:
        say(f"FAILED: {result['different']:,} of {compared}, differ from the recount.")
    elif exact_until <= start:
        say("Nothing was compared: no minute of this range is exact yet.")
    else:
        say(f"OK: {compared}, equal the recount.")
        say(f"A sample of {plural(result['sampled'], 'event')} was also counted in plain Python.")
    for each in result["skipped"]:
        say(f"{each['from']} to {each['to']} was not compared in the partition that lost {each['file']}.")
    if start < exact_until < end:
        say(f"Minutes from {result['exact_until']} on are provisional, and were not compared.")
