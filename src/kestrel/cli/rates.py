"""`kestrel invoice rates`: shows the history of an advertiser's prices, and changes those of one or many."""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

from msgspec.structs import replace

from kestrel.billing.edits import RatesEdits
from kestrel.cli import options, typed
from kestrel.cli.batches import for_each, list_advertisers, note_failures
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.cli.ratesfile import BUDGET_COLUMNS, EXAMPLE, Edit, Json, Notation, budget, read_edits, refuse_lookalikes
from kestrel.cli.ratesplan import make_plan
from kestrel.cli.types import describe_prices
from kestrel.client import AsyncClient
from kestrel.client.asynchronous import INVOICE_SILENCE_S
from kestrel.client.backoff import Backoff
from kestrel.client.transport import segment
from kestrel.errors import Invalid, NotFound, Outdated, Unavailable
from kestrel.names import clean_name
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.times import format_minute, now_ms, parse_minute
from kestrel.words import plural

_AUTHORS = 5
TRAFFIC_DAYS = 31
"""A new campaign's name is compared with those that had events in this time."""


class _Plan(NamedTuple):
    order: RatesEdits
    version: int
    """Of the rates that it was checked against."""
    is_first: bool


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("advertiser", nargs="?", help="leave it out for a --file with many advertisers")
    add("--file", help=f"JSON or TOML that replaces the rates, such as {EXAMPLE}; or CSV whose columns are these flags")
    add("--currency", help="an ISO 4217 code, such as USD")
    add("--tz", help="the IANA zone of the advertiser's months")
    add("--cpm", metavar="PRICE", help="for a thousand impressions")
    add("--cpc", metavar="PRICE", help="for a click")
    add("--each", action="append", default=[], metavar="TYPE=PRICE", help="for each valid event of a type")
    add("--of-sum", action="append", default=[], metavar="TYPE=FACTOR", help="times a type's sum")
    add("--daily-budget", metavar="AMOUNT", help="bill at most this in a day; `none` ends it")
    add("--total-budget", metavar="AMOUNT", help="bill at most this in all; `none` ends it")
    add("--campaign", help="the prices and budgets are for this campaign only")
    add("--from", dest="start", metavar="TIME", help=f"{options.TIME_HELP} (default: the next minute)")
    typed.add_decimal(parser)
    add("--time-format", metavar="FORMAT", help="of the dates in a CSV file, such as '%%d.%%m.%%Y'")
    add("--verbatim", action="store_true", help="take names exactly as written, also if they look like others")
    add("--history", action="store_true", help="with --json, print all rates and not only the current ones")


async def run(client: AsyncClient, args: argparse.Namespace) -> int:
    edits = _edits(args)
    if args.advertiser is None:
        return await _load(client, edits, args)
    if edits:
        plan = await _plan(client, edits, args.verbatim)
        if plan.is_first and not args.verbatim:
            refuse_lookalikes("the command", [args.advertiser], await _rated(client))
        await _carry_out(client, edits, plan, args.verbatim)
    try:
        answer = await client.rate_history(args.advertiser)
    except NotFound:
        raise NotFound(f"{args.advertiser} has no rates yet; set them with --currency, --cpm and --cpc") from None
    current = _current(answer)
    if args.json:
        print_json(answer if args.history else current)
        return 0
    say(f"{args.advertiser} is billed by the months of {current['tz']}.")
    print_table(("from", "to", "campaign", ">cpm", ">cpc", ""), _table(answer["history"]))
    for each in answer["history"][-_AUTHORS:]:
        if "by" in each:
            note(f"The rates from {each['from'] or 'the beginning'} were set at {each['set_at']} by {author(each)}.")
    if since := answer["history"][0]["from"]:
        note(f"Traffic before {since} has no price, and invoices list it at 0.")
    if len(answer["history"]) > 1 and any(edit.start is None for edit in edits):
        note("Earlier traffic keeps its prices and budgets. To change those too, pass --from.")
    return 0


def _edits(args: argparse.Namespace) -> list[Edit]:
    terms = {key: getattr(args, key) for key in ("currency", "tz") if getattr(args, key) is not None}
    given = ((key, text) for key in ("cpm", "cpc") if (text := getattr(args, key)) is not None)
    prices: Json = {key: typed.price(text, f"the {key}", args.decimal) for key, text in given}
    for key, flag in ("each", "--each"), ("of_sum", "--of-sum"):
        for text in getattr(args, key):
            name, _, price = map(str.strip, text.partition("="))
            if not price:
                raise Invalid(f"{flag} {text!r} should look like {flag} conversion=0.5")
            price = typed.price(price, f"the {name}.{key}", args.decimal)
            if prices.setdefault("prices", {}).setdefault(name, {}).setdefault(key, price) != price:
                raise Invalid(f"{flag} names {name} twice; keep one, or run two commands")
    for column, kind in BUDGET_COLUMNS.items():
        if (text := getattr(args, column)) is not None:
            prices.setdefault("budgets", {})[kind] = budget(text, f"the {column.replace('_', ' ')}", args.decimal)
    if args.campaign and not prices:
        raise Invalid("--campaign needs --cpm or --cpc, or a type's --each or --of-sum, or a budget")
    flags: Json = terms | ({"campaigns": {args.campaign: prices}} if args.campaign else prices)
    if args.file:
        edits = read_edits(args.file, args.advertiser, args.verbatim, Notation(args.decimal, args.time_format))
    elif args.advertiser is None:
        raise Invalid("name an advertiser, or pass a --file with many")
    elif args.start and not flags:
        raise Invalid("--from needs something to change, such as --cpc")
    else:
        edits = [Edit(args.advertiser, None, {}, False, "the rates")] if flags else []
    for edit in edits:
        if args.start and edit.start:
            raise Invalid(f"{edit.source} has a date of its own; leave out --from")
        edit.start, edit.flags = edit.start or args.start, flags
    return edits


async def _plan(client: AsyncClient, edits: list[Edit], verbatim: bool) -> _Plan:
    advertiser = edits[0].advertiser
    try:
        answer = await client.rate_history(advertiser)
    except NotFound:
        answer = {"history": [], "version": 0}
    stored = [each["rates"] for each in answer["history"]]
    order = make_plan(edits, stored[0]["tz"] if stored else None)
    known = {name for rates in stored for name in rates["campaigns"]}
    if not verbatim and (new := {name for edit in order.edits for name in edit.campaigns} - known):
        active = await _active_campaigns(client, advertiser)
        refuse_lookalikes(edits[0].source, new, known)
        refuse_lookalikes(edits[0].source, new - active, active)
    return _Plan(order, answer["version"], not stored)


async def _active_campaigns(client: AsyncClient, advertiser: str) -> set[str]:
    async def counts(start: int, end: int) -> Any:
        query = {"advertiser": advertiser, "from": format_minute(start), "to": format_minute(end), "step": "total"}
        return await client.call("GET", "/v1/counts", query=query)

    now = now_ms() // MINUTE_MS
    # An hour above the floor, which may rise meanwhile.
    start = max(now - TRAFFIC_DAYS * DAY_MINUTES, parse_minute((await counts(now, now + 1))["floor"]) + 60)
    return set((await counts(min(start, now), now + 1))["windows"][0]["campaigns"])


async def _rated(client: AsyncClient) -> set[str]:
    return set(await list_advertisers(client, only_rated=True))


async def _carry_out(
    client: AsyncClient, edits: list[Edit], plan: _Plan, verbatim: bool, dry_run: bool = False
) -> _Plan:
    """If the rates have changed since the plan, it plans again."""
    advertiser, backoff = edits[0].advertiser, Backoff(client.timeout)
    while True:
        path, order = f"/v1/advertisers/{segment(advertiser)}/rates", replace(plan.order, dry_run=dry_run)
        try:
            answer = await client.call("PATCH", path, order, silence=INVOICE_SILENCE_S, version=plan.version)
        except Outdated as error:
            if not await client.transport.pause(error, backoff):
                raise Unavailable(f"other requests keep changing the rates of {advertiser}; try again") from error
            plan = await _plan(client, edits, verbatim)
        except Invalid as error:
            raise Invalid(f"{edits[0].source}, for {advertiser}: {error}") from None
        else:
            for text in () if dry_run else answer["notes"]:
                note(f"{advertiser}: {text}.")
            return plan


async def _load(client: AsyncClient, edits: list[Edit], args: argparse.Namespace) -> int:
    """Nothing is set until the whole file is known to be valid."""
    own: dict[str, list[Edit]] = defaultdict(list)
    for edit in edits:
        own[edit.advertiser].append(edit)
    rated = await _rated(client)
    if not args.verbatim:
        refuse_lookalikes(args.file, own.keys() - rated, rated)

    async def check(name: str) -> _Plan:
        plan = await _plan(client, own[name], args.verbatim)
        return await _carry_out(client, own[name], plan, args.verbatim, dry_run=True)

    plans, failed = await for_each("checking", own, check)
    done: dict[str, _Plan] = {}
    if not failed:
        done, failed = await for_each(
            "setting", plans, lambda name: _carry_out(client, own[name], plans[name], args.verbatim)
        )
    new = [name for name in done if name not in rated]
    if args.json:
        print_json({"advertisers": list(done), "new": new, "failed": failed})
    else:
        say(f"Set the rates of {plural(len(done), 'advertiser')}.")
        if new:
            note(f"{plural(len(new), 'advertiser')} had none before, such as {', '.join(new[:5])}.")
        note_failures(failed, "Loading the file again is safe.")
    return 1 if failed else 0


def _current(answer: Json) -> Json:
    """Those of the next minute, or else the first."""
    begun = [
        each for each in answer["history"] if parse_minute(each["from"] or 0) <= parse_minute(answer["next_minute"])
    ]
    return dict((begun or answer["history"][:1])[-1]["rates"])


def author(change: Json) -> str:
    name, token = change["by"]["name"], f"token {change['by']['id']}"
    return f"{name} ({token})" if name else token


async def zone_of(client: AsyncClient, advertiser: str) -> str:
    """From the last rates, since the next minute has none if the first are dated into the future."""
    path = f"/v1/advertisers/{segment(advertiser)}/rates/history"
    answer = await client.call("GET", path, query={"from": format_minute(END_OF_TIME)})
    return str(answer["history"][-1]["rates"]["tz"])


def _table(history: list[Json]) -> Iterator[tuple[Any, ...]]:
    for each in history:
        rates = each["rates"]
        period = each["from"] or "the beginning", each["to"] or "further notice"
        yield *period, "(default)", rates["cpm"], rates["cpc"], _remark(rates, rates)
        for name, own in sorted(rates["campaigns"].items()):
            shown = name if name == clean_name(name) else ascii(name)
            yield "", "", shown, own.get("cpm", rates["cpm"]), own.get("cpc", rates["cpc"]), _remark(rates, own)


def _remark(rates: Json, own: Json) -> str:
    budgets = own.get("budgets", {})
    limits = (
        f"{column.replace('_', ' ')} {budgets[kind]}" for column, kind in BUDGET_COLUMNS.items() if kind in budgets
    )
    return "; ".join([rates["currency"], *describe_prices(own), *limits])
