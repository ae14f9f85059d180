"""Show an advertiser's counts or the whole network's, or follow them live. The table leaves out empty windows.

examples:
  kestrel counts acme --dir data
  kestrel counts acme --from 7d --step day --tz America/New_York --json
  kestrel counts acme --step total --top 20
  kestrel counts acme --view geo --step total
  kestrel counts acme --view geo --where country=DE
  kestrel counts acme --follow
  kestrel counts --all --from 1d --step hour --top 0
"""

import argparse
from typing import Any

import msgspec

from kestrel.cli import options
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.cli.types import describe_types
from kestrel.client import Client, Counts, Reader
from kestrel.client.answers import Window
from kestrel.counting.figures import Tally
from kestrel.errors import Invalid
from kestrel.serving.table import Table, has_events, types_in
from kestrel.settings import MINUTE_MS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("advertiser", nargs="?")
    parser.add_argument("--all", action="store_true", help="the whole network, by advertiser (default: --top 100)")
    options.add_range(parser, default_start="1h")
    options.add_rollup(parser)
    parser.add_argument(
        "--top", type=int, metavar="N", help="keep the N campaigns with most events, and add up the rest"
    )
    parser.add_argument("--offset", type=int, metavar="N", help="with --top: pass over the first N")
    parser.add_argument("--search", metavar="TEXT", help="with --top: only campaigns whose names hold this")
    parser.add_argument("--view", metavar="NAME", help="count by this view's fields, in place of campaigns")
    options.add_where(parser, "with --view: only the rows that match")
    parser.add_argument("--follow", action="store_true", help="keep printing minutes as they change")
    options.add_cluster(parser)


def run(args: argparse.Namespace) -> int:
    if args.all == (args.advertiser is not None):
        raise Invalid("name one advertiser, or else give --all")
    start, end = (minute * MINUTE_MS for minute in options.range_of(args, args.tz))
    with Client(options.access(args)) as client:
        reader = client.network_reader() if args.all else client.reader(args.advertiser)
        if args.follow:
            _follow(reader, args, start)
        answer = reader.counts(
            start,
            end,
            campaign=args.campaign,
            step=args.step,
            tz=args.tz,
            top=args.top,
            offset=args.offset,
            search=args.search,
            view=args.view,
            where=options.where_of(args),
        )
    if args.json:
        print_json(answer)
    else:
        _print_counts(answer)
    return 0


def _tallies(window: Window, width: int = 1) -> list[tuple[list[str], Any]]:
    """Each with its campaign, or with the `width` values of its key."""
    named: list[tuple[list[str], Any]] = [
        ([name], tally) for name, tally in sorted((window.get("campaigns") or window.get("advertisers", {})).items())
    ]
    named += [([value or "(none)" for value in row["key"]], row) for row in window.get("rows", ())]
    other = window.get("other")
    return named + ([(["(all others)", *[""] * (width - 1)], other)] if other and any(other.values()) else [])


def _total(windows: list[Window]) -> Tally:
    return sum((msgspec.convert(tally, Tally) for window in windows for _, tally in _tallies(window)), Tally())


def _print_counts(answer: Counts) -> None:
    fields = answer.get("fields", ["campaign" if "advertiser" in answer else "advertiser"])
    table = Table().with_types(found for window in answer["windows"] for found in types_in(window))

    def cells(tally: Any) -> list[object]:
        return ["" if cell is None else cell for cell in table.counts(tally)]

    rows = [
        (window["start"], *names, *cells(tally), window["kind"], str(window["version"]), window["epoch"])
        for window in answer["windows"]
        for names, tally in _tallies(window, len(fields))
    ]
    if rows:
        total = ("total", *[""] * len(fields), *cells(msgspec.to_builtins(_total(answer["windows"]))), "", "", "")
        counts = (f">{name.replace('_', ' ')}" for name in table.count_columns)
        print_table(("start", *fields, *counts, "kind", ">version", ">epoch"), [*rows, total])
    elif answer.get("known") is False:
        say(f"No advertiser named {answer['advertiser']!r} has rates or counts. Give one name, exactly as it was sent.")
    else:
        windows = answer["windows"]
        whose = answer.get("advertiser", "any advertiser")
        say(f"No events for {whose} from {windows[0]['start']} to {windows[-1]['end']}.")
    _note_incomplete(answer)
    say(f"{'STALE: only as' if answer['stale'] else 'As'} of {answer['as_of']}; exact until {answer['exact_until']}.")


def _note_incomplete(answer: Counts) -> None:
    if lost := [window for window in answer["windows"] if window.get("incomplete")]:
        say(f"INCOMPLETE: records were lost, so counts from {lost[0]['start']} to {lost[-1]['end']} may be too low.")


def _follow(reader: Reader, args: argparse.Namespace, start: int) -> None:
    if args.step != "minute" or args.end or args.offset or args.search:
        raise Invalid("--follow shows minutes without end; leave out --step and --to, and any --offset or --search")
    was_stale = False
    # The text shows only totals, which `top=0` gives for an advertiser of any size.
    for message in reader.stream(start, args.campaign, args.top if args.json else 0, args.view, options.where_of(args)):
        if args.json:
            print_json(message, one_line=True)
            continue
        if message["stale"] != was_stale:
            was_stale = message["stale"]
            note(f"STALE: nothing newer than {message['as_of']} can be had" if was_stale else "Live again.")
        _note_incomplete(message)
        for window in message["windows"]:
            if has_events(window) or window.get("cause", "close") != "close":
                total = _total([window])
                types = "".join(f", {text}" for text in describe_types(msgspec.to_builtins(total)))
                say(
                    f"{window['start']}  {window['kind']:<11}"
                    f"{total.impressions:>12,} impressions{total.clicks:>10,} clicks{total.invalid:>10,} invalid{types}"
                    f"  version {window['version']}, epoch {window['epoch']}"
                )
