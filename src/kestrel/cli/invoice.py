"""Set rates, and issue, list, show and verify invoices.

An invoice never changes. What a replay or a late event does to its period appears on the next one, as an adjustment.

examples:
  kestrel invoice rates acme --currency USD --tz America/New_York --cpm 2.50 --cpc 0.40 --dir data
  kestrel invoice issue acme --month 2026-12 --dir data
  kestrel invoice issue --all --month 2026-12 --dir data
  kestrel invoice verify ID --dir data
"""

import argparse
import asyncio
from collections import defaultdict
from decimal import Decimal
from typing import Any

from kestrel.cli import options
from kestrel.cli.documents import read_document
from kestrel.cli.output import note, plural, print_json, print_table, say
from kestrel.cli.progress import Progress
from kestrel.client import AsyncClient, Denied
from kestrel.client.tasks import task_group
from kestrel.client.transport import segment
from kestrel.errors import Invalid, KestrelError, NotFound, Unreachable
from kestrel.times import format_minute

RATES_EXAMPLE = '{"currency": "USD", "cpm": "2.50", "campaigns": {"c1": {"cpc": "0.55"}}}'
ISSUE_S = 300.0
VERIFY_S = 6 * 3600.0

Json = dict[str, Any]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")

    rates = actions.add_parser("rates", help="show an advertiser's rates, or change those that you name")
    rates.set_defaults(action=_rates)
    rates.add_argument("advertiser")
    rates.add_argument("--file", help=f"replace all the rates by a JSON or TOML file such as {RATES_EXAMPLE}")
    rates.add_argument("--currency", help="an ISO 4217 code, such as USD")
    rates.add_argument("--tz", help="the IANA zone of the advertiser's months")
    rates.add_argument("--cpm", metavar="PRICE", help="for a thousand impressions")
    rates.add_argument("--cpc", metavar="PRICE", help="for a click")
    rates.add_argument("--campaign", help="--cpm and --cpc are for this campaign only")

    issue = actions.add_parser("issue", help="issue an invoice; the same period gives the same invoice again")
    issue.set_defaults(action=_issue)
    issue.add_argument("advertiser", nargs="?")
    issue.add_argument("--all", action="store_true", help="every advertiser with rates; run it again to resume")
    issue.add_argument("--month", metavar="YYYY-MM", help="in each advertiser's own zone")
    issue.add_argument("--from", dest="start", metavar="TIME", help=options.TIME_HELP)
    issue.add_argument("--to", dest="end", metavar="TIME", help="the end, not included")
    issue.add_argument("--concurrency", type=options.positive, default=32, metavar="N", help="default: 32")

    listing = actions.add_parser("list", help="an advertiser's invoices")
    listing.set_defaults(action=_list)
    listing.add_argument("advertiser")

    for name, action, text in (
        ("show", _show, "one invoice"),
        ("verify", _verify, "recount an invoice from the raw log"),
    ):
        one = actions.add_parser(name, help=text)
        one.set_defaults(action=action)
        one.add_argument("id")

    for each in actions.choices.values():
        options.add_cluster(each)


def run(args: argparse.Namespace) -> int:
    async def act() -> int:
        async with AsyncClient(options.access(args)) as client:
            return int(await args.action(client, args))

    return asyncio.run(act())


def _rates_path(advertiser: str) -> str:
    return f"/v1/advertisers/{segment(advertiser)}/rates"


async def _rates(client: AsyncClient, args: argparse.Namespace) -> int:
    path = _rates_path(args.advertiser)
    terms = {key: getattr(args, key) for key in ("currency", "tz") if getattr(args, key) is not None}
    prices = {key: getattr(args, key) for key in ("cpm", "cpc") if getattr(args, key) is not None}
    if args.campaign and not prices:
        raise Invalid("--campaign needs --cpm or --cpc")
    try:
        rates = read_document(args.file, RATES_EXAMPLE) if args.file else await client.call("GET", path)
    except NotFound:
        if args.currency is None:
            raise NotFound(f"{args.advertiser} has no rates yet; set them with --currency, --cpm and --cpc") from None
        rates = {}
    if args.file or terms or prices:
        priced = rates.setdefault("campaigns", {}).setdefault(args.campaign, {}) if args.campaign else rates
        priced.update(prices)
        rates = await client.call("PUT", path, rates | terms)
    if args.json:
        print_json(rates)
        return 0
    say(f"{args.advertiser} is billed in {rates['currency']}, by the months of {rates['tz']}.")
    by_campaign = [("(default)", rates), *sorted(rates.get("campaigns", {}).items())]
    print_table(
        ("campaign", ">cpm", ">cpc"),
        ((name, own.get("cpm") or rates["cpm"], own.get("cpc") or rates["cpc"]) for name, own in by_campaign),
    )
    return 0


async def _issue(client: AsyncClient, args: argparse.Namespace) -> int:
    if args.all == (args.advertiser is not None):
        raise Invalid("name one advertiser, or pass --all")
    if (args.start or args.end) if args.month else not (args.start and args.end):
        raise Invalid("give the period either as --month 2026-12, or as --from and --to")
    if args.all:
        return await _issue_all(client, args)
    _print_invoice(await _issue_one(client, args.advertiser, args), args.json)
    return 0


async def _issue_one(client: AsyncClient, advertiser: str, args: argparse.Namespace) -> Json:
    period = {"month": args.month}
    if not args.month:
        start, end = options.range_of(args, (await client.call("GET", _rates_path(advertiser)))["tz"])
        period = {"from": format_minute(start), "to": format_minute(end)}
    return dict(await client.call("POST", "/v1/invoices", {"advertiser": advertiser, **period}, silence=ISSUE_S))


async def _issue_all(client: AsyncClient, args: argparse.Namespace) -> int:
    """Needs no state of its own to resume: asking again for an issued invoice returns it."""
    known = (await client.call("GET", "/v1/advertisers", silence=ISSUE_S))["advertisers"]
    billable = [each["advertiser"] for each in known if each["rates"]]
    queue = iter(billable)
    issued: list[Json] = []
    failed: list[Json] = []

    async def work(progress: Progress) -> None:
        for advertiser in queue:
            try:
                invoice = await _issue_one(client, advertiser, args)
                issued.append({key: invoice[key] for key in ("advertiser", "id", "currency", "total")})
            except (Denied, Invalid, Unreachable):
                raise  # These would be the same for everyone.
            except KestrelError as error:
                failed.append({"advertiser": advertiser, "reason": str(error)})
            progress.show(len(issued) + len(failed), len(billable), f"{len(issued):,} issued, {len(failed):,} failed")

    with Progress("billing") as progress:
        async with task_group() as tasks:
            for _ in range(args.concurrency):
                tasks.create_task(work(progress))
    for results in issued, failed:
        results.sort(key=lambda each: each["advertiser"])
    _print_run(issued, failed, [each["advertiser"] for each in known if not each["rates"]], args.json)
    return 1 if failed else 0


def _print_run(issued: list[Json], failed: list[Json], without_rates: list[str], as_json: bool) -> None:
    sums: dict[str, Decimal] = defaultdict(Decimal)
    for invoice in issued:
        sums[invoice["currency"]] += Decimal(invoice["total"])
    totals = {currency: str(amount) for currency, amount in sorted(sums.items())}
    if as_json:
        print_json({"invoices": issued, "totals": totals, "failed": failed, "without_rates": without_rates})
        return
    money = "".join(f", {amount} {currency}" for currency, amount in totals.items())
    say(f"{plural(len(issued), 'invoice')}{money}.")
    if without_rates:
        examples = ", ".join(without_rates[:5])
        note(f"Not billed, for lack of rates: {plural(len(without_rates), 'advertiser')}, such as {examples}.")
    for each in failed[:20]:
        note(f"{each['advertiser']}: {each['reason']}")
    if failed:
        note(f"{plural(len(failed), 'advertiser')} failed (--json lists all). Run this again: nobody is billed twice.")


async def _list(client: AsyncClient, args: argparse.Namespace) -> int:
    answer = await client.call("GET", "/v1/invoices", query={"advertiser": args.advertiser})
    if args.json:
        print_json(answer)
    elif answer["invoices"]:
        rows = ((each["id"], each["from"], each["to"], each["total"], each["currency"]) for each in answer["invoices"])
        print_table(("id", "from", "to", ">total", ""), rows)
    else:
        say(f"{args.advertiser} has no invoices.")
    return 0


async def _show(client: AsyncClient, args: argparse.Namespace) -> int:
    _print_invoice(await client.call("GET", f"/v1/invoices/{segment(args.id)}"), args.json)
    return 0


def _print_invoice(invoice: Json, as_json: bool) -> None:
    if as_json:
        print_json(invoice)
        return
    say(f"Invoice {invoice['id']} for {invoice['advertiser']}, {invoice['from']} to {invoice['to']}")
    rows = [
        (
            each["campaign"],
            each["impressions"],
            each["clicks"],
            each["amount"],
            f"adjusts {each['invoice']}" if "invoice" in each else "",
        )
        for each in invoice["lines"] + invoice["adjustments"]
    ]
    total = ("total", "", "", invoice["total"], "")
    print_table(("campaign", ">impressions", ">clicks", f">{invoice['currency']}", ""), [*rows, total])


async def _verify(client: AsyncClient, args: argparse.Namespace) -> int:
    with Progress("recounting"):
        answer = await client.call("POST", f"/v1/invoices/{segment(args.id)}/verify", silence=VERIFY_S)
    if args.json:
        print_json(answer)
    elif answer["ok"]:
        say(f"OK: invoice {answer['id']} equals a recount of the raw log.")
    else:
        print_table(
            ("invoice", "campaign", "figure", ">billed", ">recounted"),
            (
                (each["invoice"], each["campaign"], name, billed, each["recounted"][name])
                for each in answer["differences"]
                for name, billed in each["billed"].items()
                if billed != each["recounted"][name]
            ),
        )
        say(f"FAILED: invoice {answer['id']} differs from a recount of the raw log.")
    if answer["expired"]:
        note(f"Adjustments to {', '.join(answer['expired'])} were not checked: their raw records have expired.")
    return 0 if answer["ok"] else 1
