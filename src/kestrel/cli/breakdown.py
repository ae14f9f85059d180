"""Count events by any of their fields, or by the rule that made them invalid, most events first.

It reads the archive, so the newest half minute or so is left out. By advertiser alone, it reads the live counts.

examples:
  kestrel breakdown --by advertiser --from 1d --dir data
  kestrel breakdown --by publisher,ip --advertiser acme --campaign spring --top 20
  kestrel breakdown --by country --where device=tv --step day --from 7d
  kestrel breakdown --by campaign --advertiser acme --distinct user
  kestrel breakdown --by publisher --from 2026-12-01 --to 2027-01-01 --top 100000 --format csv > payouts.csv
"""

import argparse
import sys
from typing import Any

import msgspec

from kestrel.breakdown.as_csv import as_csv
from kestrel.cli import options
from kestrel.cli.output import print_json, print_table, say
from kestrel.cli.progress import Progress
from kestrel.client import Client
from kestrel.serving.render import Tally
from kestrel.serving.table import Table, types_in
from kestrel.settings import MINUTE_MS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--by", required=True, action="append", metavar="FIELDS", help="one or more fields, with commas between"
    )
    options.add_range(parser, default_start="1h")
    parser.add_argument("--advertiser", help="only this advertiser")
    parser.add_argument("--campaign", help="only campaigns of this name")
    parser.add_argument("--top", type=int, metavar="N", help="show N rows, and add up the rest (default: 100)")
    options.add_where(parser, "only the events that match")
    parser.add_argument("--step", choices=options.STEPS, help="count each window of this length apart")
    parser.add_argument("--distinct", choices=("user",), help="also count the different users of valid impressions")
    parser.add_argument("--tz", default="UTC", help="the IANA zone of dates and windows (default: UTC)")
    parser.add_argument("--format", choices=("table", "csv", "json"), default="table", help="default: table")
    options.add_cluster(parser)


def run(args: argparse.Namespace) -> int:
    start, end = (minute * MINUTE_MS for minute in options.range_of(args, args.tz))
    by = [name.strip() for name in ",".join(args.by).split(",")]
    with Client(options.access(args)) as client, Progress("reading the archive") as progress:

        def show(number: int, done: int, total: int) -> None:
            progress.show(done, total, f"pass {number}" if number > 1 else "")

        answer = client.breakdown(
            by,
            start,
            end,
            advertiser=args.advertiser,
            campaign=args.campaign,
            top=args.top,
            where=options.where_of(args),
            step=args.step,
            tz=args.step and args.tz,
            distinct=args.distinct,
            on_progress=show,
        )
    if args.json or args.format == "json":
        print_json(answer)
    elif args.format == "csv":
        sys.stdout.buffer.write(as_csv(by, answer).encode())
    else:
        print_breakdown(by, answer)
    return 0


def print_breakdown(by: list[str], answer: dict[str, Any]) -> None:
    groups, times = answer.get("windows", [answer]), ["start"] if "windows" in answer else []
    table = Table().with_types(found for group in groups for found in types_in(group))
    users = ["users"] if any("users" in group for group in groups) else []
    rows = []
    for group in groups:
        for names, tally in _lines(by, group):
            numbers: list[Any] = ["" if cell is None else cell for cell in table.counts(tally)]
            reach = (tally.get(name, "") for name in users)
            rows.append((*map(group.get, times), *names, *numbers, *reach, _click_rate(*numbers[:4])))
    if rows:
        figures = (">" + name.replace("_", " ") for name in (*table.count_columns, *users))
        print_table((*times, *by, *figures, ">raw click rate"), rows)
    else:
        say("No events in this range.")
    epochs = f"epoch{'' if len(answer['epochs']) == 1 else 's'} {', '.join(map(str, answer['epochs']))}"
    say(f"{answer['kind'].capitalize()}, as of {answer['as_of']}, under {epochs}.")


def _lines(by: list[str], group: dict[str, Any]) -> list[tuple[list[str], dict[str, Any]]]:
    """Those of one window, or of an answer without windows. There are none if it has no events."""
    lines, blanks = [([row[name] or "(none)" for name in by], row) for row in group["rows"]], [""] * (len(by) - 1)
    lines += [(["(all others)", *blanks], group["other"])] if any(group["other"].values()) else []
    total = sum((msgspec.convert(tally, Tally) for _, tally in lines), Tally())
    reach = {"users": group["users"]} if "users" in group else {}
    return [*lines, (["total", *blanks], msgspec.to_builtins(total) | reach)] if total.events else []


def _click_rate(impressions: int, clicks: int, invalid_impressions: int, invalid_clicks: int) -> str:
    """Of all events, valid or not."""
    shown = impressions + invalid_impressions
    return f"{(clicks + invalid_clicks) / shown:,.1%}" if shown else "-"
