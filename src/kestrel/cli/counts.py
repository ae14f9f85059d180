"""Show an advertiser's counts, or follow them live. The table leaves out empty windows.

examples:
  kestrel counts acme --dir data
  kestrel counts acme --from 7d --step day --tz America/New_York --json
  kestrel counts acme --step total --top 20
  kestrel counts acme --follow
"""

import argparse

from kestrel.cli import options
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.client import Client, Counts
from kestrel.client.answers import Tally, Window
from kestrel.errors import Invalid
from kestrel.settings import MINUTE_MS

TALLY = ("impressions", "clicks", "invalid_impressions", "invalid_clicks")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("advertiser")
    options.add_range(parser, default_start="1h")
    options.add_rollup(parser)
    parser.add_argument(
        "--top", type=int, metavar="N", help="keep the N campaigns with most events, and add up the rest"
    )
    parser.add_argument("--offset", type=int, metavar="N", help="with --top: pass over the first N")
    parser.add_argument("--search", metavar="TEXT", help="with --top: only campaigns whose names hold this")
    parser.add_argument("--follow", action="store_true", help="keep printing minutes as they change")
    options.add_cluster(parser)


def run(args: argparse.Namespace) -> int:
    start, end = (minute * MINUTE_MS for minute in options.range_of(args, args.tz))
    with Client(options.access(args)) as client:
        if args.follow:
            _follow(client, args, start)
        answer = client.counts(
            args.advertiser,
            start,
            end,
            campaign=args.campaign,
            step=args.step,
            tz=args.tz,
            top=args.top,
            offset=args.offset,
            search=args.search,
        )
    if args.json:
        print_json(answer)
    else:
        _print_counts(answer)
    return 0


def _tallies(window: Window) -> list[tuple[str, Tally]]:
    other = window.get("other")
    return sorted(window["campaigns"].items()) + ([("(all others)", other)] if other and any(other.values()) else [])


def _print_counts(answer: Counts) -> None:
    rows = [
        (
            window["start"],
            campaign,
            *(dict(tally)[name] for name in TALLY),
            window["kind"],
            str(window["version"]),
            window["epoch"],
        )
        for window in answer["windows"]
        for campaign, tally in _tallies(window)
    ]
    if rows:
        total = ("total", "", *map(sum, zip(*(row[2:6] for row in rows), strict=True)), "", "", "")
        counts = (">impressions", ">clicks", ">invalid impressions", ">invalid clicks")
        print_table(("start", "campaign", *counts, "kind", ">version", ">epoch"), [*rows, total])
    else:
        windows = answer["windows"]
        say(f"No events for {answer['advertiser']} from {windows[0]['start']} to {windows[-1]['end']}.")
    _note_incomplete(answer)
    say(f"{'STALE: only as' if answer['stale'] else 'As'} of {answer['as_of']}; exact until {answer['exact_until']}.")


def _note_incomplete(answer: Counts) -> None:
    if lost := [window for window in answer["windows"] if window.get("incomplete")]:
        say(f"INCOMPLETE: records were lost, so counts from {lost[0]['start']} to {lost[-1]['end']} may be too low.")


def _follow(client: Client, args: argparse.Namespace, start: int) -> None:
    if args.step != "minute" or args.end or args.offset or args.search:
        raise Invalid("--follow shows minutes without end; leave out --step and --to, and any --offset or --search")
    was_stale = False
    # The text shows only totals, which `top=0` gives for an advertiser of any size.
    for message in client.reader(args.advertiser).stream(start, args.campaign, args.top if args.json else 0):
        if args.json:
            print_json(message, one_line=True)
            continue
        if message["stale"] != was_stale:
            was_stale = message["stale"]
            note(f"STALE: nothing newer than {message['as_of']} can be had" if was_stale else "Live again.")
        _note_incomplete(message)
        for window in message["windows"]:
            tallies = [tally for _, tally in _tallies(window)]
            if tallies or window.get("cause", "close") != "close":
                say(
                    f"{window['start']}  {window['kind']:<11}"
                    f"{sum(tally['impressions'] for tally in tallies):>12,} impressions"
                    f"{sum(tally['clicks'] for tally in tallies):>10,} clicks"
                    f"{sum(tally['invalid_impressions'] + tally['invalid_clicks'] for tally in tallies):>10,} invalid"
                    f"  version {window['version']}, epoch {window['epoch']}"
                )
