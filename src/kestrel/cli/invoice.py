"""Set rates and budgets, post credits, and issue, list, show, verify and give evidence for invoices.

An invoice never changes. What a replay, a late event or a backdated price does to its period appears on the next one,
as an adjustment.

examples:
  kestrel invoice rates acme --currency USD --tz America/New_York --cpm 2.50 --cpc 0.40 --dir data
  kestrel invoice rates acme --cpc 0.45 --from 2027-02-01 --dir data
  kestrel invoice rates acme --campaign spring --daily-budget 100 --dir data
  kestrel invoice credit acme 35 --id ticket-812 --notice 'Wrong creative' --dir data
  kestrel invoice rates --file prices.csv --dir data
  kestrel invoice issue acme --month 2026-12 --dry-run --dir data
  kestrel invoice issue --all --month 2026-12 --dir data
  kestrel invoice verify ID --dir data
  kestrel invoice evidence ID -o records.parquet --dir data
"""

import argparse
import asyncio
from collections import defaultdict
from decimal import Decimal
from typing import Any

from kestrel.cli import batches, options, rates, typed
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.cli.progress import Progress
from kestrel.cli.types import describe_prices, describe_types
from kestrel.client import AsyncClient
from kestrel.client.transport import segment
from kestrel.errors import Conflict, Expired, Invalid
from kestrel.serving.calendar import month_range, zone_named
from kestrel.times import format_minute
from kestrel.words import plural

VERIFY_S = 6 * 3600.0

Json = dict[str, Any]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")

    prices = actions.add_parser("rates", help="show the history of an advertiser's rates, or change what you name")
    prices.set_defaults(action=rates.run)
    rates.add_arguments(prices)

    issue = actions.add_parser("issue", help="issue an invoice; the same period gives the same invoice again")
    issue.set_defaults(action=_issue)
    issue.add_argument("advertiser", nargs="?")
    issue.add_argument("--all", action="store_true", help="every advertiser with rates; run it again to resume")
    issue.add_argument("--month", metavar="YYYY-MM", help="in each advertiser's own zone")
    issue.add_argument("--from", dest="start", metavar="TIME", help=options.TIME_HELP)
    issue.add_argument("--to", dest="end", metavar="TIME", help="the end, not included")
    issue.add_argument("--dry-run", action="store_true", help="show what would be billed, and issue nothing")
    issue.add_argument("--accept-missing", action="store_true", help="bill although priced sums lack some values")
    issue.add_argument(
        "--concurrency", type=options.positive, default=batches.CONCURRENCY, metavar="N", help="default: %(default)s"
    )

    credit = actions.add_parser("credit", help="take an amount off the next invoice, or list an advertiser's credits")
    credit.set_defaults(action=_credit)
    credit.add_argument("advertiser")
    credit.add_argument("amount", nargs="?", help="in the present currency; a negative one is a charge")
    typed.add_decimal(credit)
    credit.add_argument("--id", help="your name for it, such as a ticket's; the same id is credited only once")
    credit.add_argument("--notice", default="", metavar="TEXT", help="the reason, which the invoice shows")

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

    evidence = actions.add_parser("evidence", help="write the records behind an invoice, with their verdicts")
    evidence.set_defaults(action=_evidence)
    evidence.add_argument("id")
    options.add_output(evidence)
    evidence.add_argument("--format", choices=("csv", "parquet"), help="default: from the file's name, or csv")
    evidence.add_argument("--skip-expired", action="store_true", help="leave out adjustments whose records are gone")
    options.add_cluster(evidence, json=False)


def run(args: argparse.Namespace) -> int:
    async def act() -> int:
        async with AsyncClient(options.access(args)) as client:
            return int(await args.action(client, args))

    return asyncio.run(act())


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
    if args.month:
        try:
            return await client.invoice(
                advertiser, args.month, dry_run=args.dry_run, accept_missing=args.accept_missing
            )
        except Expired as error:
            raise Expired(f"{error}: to bill the rest of the month, pass --from and --to in place of --month") from None
    zone = await rates.zone_of(client, advertiser)
    start, end = options.range_of(args, zone)
    return await client.invoice(
        advertiser, (format_minute(start), format_minute(end)), dry_run=args.dry_run, accept_missing=args.accept_missing
    )


async def _issue_all(client: AsyncClient, args: argparse.Namespace) -> int:
    """Needs no state of its own to resume: asking again for an issued invoice returns it."""

    async def bill(advertiser: str) -> list[Json]:
        try:
            invoice = await _issue_one(client, advertiser, args)
        except Invalid as error:  # The period has been checked, so this concerns one advertiser.
            raise Conflict(str(error)) from error
        every = *invoice.get("other_currencies", ()), invoice
        keys = "id", "currency", "total", "incomplete"
        return [{"advertiser": advertiser} | {key: each[key] for key in keys if key in each} for each in every]

    month_range(args.month, zone_named("UTC")) if args.month else options.range_of(args)
    known = await batches.list_advertisers(client)
    billable = [name for name, has_rates in known.items() if has_rates]
    billed, failed = await batches.for_each("billing", billable, bill, args.concurrency)
    issued = [invoice for invoices in billed.values() for invoice in invoices]
    _print_run(issued, failed, [name for name, has_rates in known.items() if not has_rates], args)
    return 1 if failed else 0


def _print_run(issued: list[Json], failed: list[Json], without_rates: list[str], args: argparse.Namespace) -> None:
    sums: dict[str, Decimal] = defaultdict(Decimal)
    for invoice in issued:
        sums[invoice["currency"]] += Decimal(invoice["total"])
    totals = {currency: str(amount) for currency, amount in sorted(sums.items())}
    if args.json:
        run = {"invoices": issued, "totals": totals, "failed": failed, "without_rates": without_rates}
        print_json(run | {"dry_run": True} if args.dry_run else run)
        return
    if issued:
        rows = ((each["id"], each["advertiser"], each["total"], each["currency"]) for each in issued)
        print_table(("id", "advertiser", ">total", ""), rows)
    money = "".join(f", {amount} {currency}" for currency, amount in totals.items())
    say(f"{plural(len(issued), 'invoice')}{money}.{' This was a dry run, and issued nothing.' * args.dry_run}")
    if low := [invoice["advertiser"] for invoice in issued if "incomplete" in invoice]:
        say(f"INCOMPLETE: records were lost, so {plural(len(low), 'invoice')} may be too low, such as for {low[0]}.")
    if without_rates:
        examples = ", ".join(without_rates[:5])
        note(f"Not billed, for lack of rates: {plural(len(without_rates), 'advertiser')}, such as {examples}.")
    batches.note_failures(failed, "Once the causes are mended, run this again: nobody is billed twice.")


async def _credit(client: AsyncClient, args: argparse.Namespace) -> int:
    path = f"/v1/advertisers/{segment(args.advertiser)}/credits"
    if (args.amount is None) != (args.id is None) or (args.notice and args.id is None):
        raise Invalid("a credit needs an amount and an --id, such as: 35 --id ticket-812")
    if args.amount is None:
        answer = await client.call("GET", path)
    else:
        size = args.amount.removeprefix("-")
        amount = args.amount.removesuffix(size) + typed.money(size, "the amount", args.decimal)
        answer = await client.call("POST", path, {"id": args.id, "amount": amount, "notice": args.notice})
    if args.json:
        print_json(answer)
    elif args.amount is not None:
        verb, amount = "charged" if answer["amount"].startswith("-") else "credited", answer["amount"].lstrip("-")
        say(f"{args.advertiser} is {verb} {amount} {answer['currency']} as {answer['id']}, on one invoice.")
    elif answer["credits"]:
        rows = (
            (*(each[key] for key in ("id", "amount", "currency")), each["invoice"] or "the next", each["notice"])
            for each in answer["credits"]
        )
        print_table(("id", ">amount", "", "invoice", "notice"), rows)
    else:
        say(f"{args.advertiser} has no credits.")
    return 0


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
    title = "Dry run, not issued: invoice" if invoice.get("dry_run") else "Invoice"
    period = "adjustments only" if invoice["from"] == invoice["to"] else f"{invoice['from']} to {invoice['to']}"
    say(f"{title} {invoice['id']} for {invoice['advertiser']}, {period}")
    figures = "campaign", "impressions", "clicks", "amount", "cpm", "cpc"
    rows = [
        (*(each.get(key, "") for key in figures), _remarks(each)) for each in invoice["lines"] + invoice["adjustments"]
    ]
    for each in invoice.get("overdelivery", ()):
        why = "; ".join(filter(None, ["overdelivery: beyond the budget, so not billed", _why(each)]))
        rows.append((each["campaign"] or "(all campaigns)", "", "", each["amount"], "", "", why))
    for each in invoice.get("credits", ()):
        amount = Decimal(each["amount"]).copy_negate()
        why = ": ".join(filter(None, [f"{'charge' if amount > 0 else 'credit'} {each['id']}", each["notice"]]))
        rows.append(("", "", "", f"{amount:f}", "", "", why))
    total = ("total", "", "", invoice["total"], "", "", "")
    print_table(("campaign", ">impressions", ">clicks", f">{invoice['currency']}", ">cpm", ">cpc", ""), [*rows, total])
    if "by" in invoice:
        say(f"Issued by {rates.author(invoice)}.")
    if invoice.get("recountable") is False:
        say("Raw records of this period had expired when it was issued, so it can't be recounted.")
    for each in invoice.get("incomplete", ()):
        say(f"Records from {each['from']} to {each['to']} were lost, so its counts there may be too low.")
    for other in invoice.get("other_currencies", ()):
        say(f"Invoice {other['id']} carries further adjustments in {other['currency']}: {other['total']}.")


def _remarks(line: Json) -> str:
    return "; ".join(filter(None, [*describe_types(line), *describe_prices(line), _why(line)]))


def _why(line: Json) -> str:
    if line.get("unpriced"):
        return "before the first rates, so without a price"
    causes = f" ({', '.join(line['causes'])})" if line.get("causes") else ""
    return f"adjusts {line['invoice']}{causes}" if "invoice" in line else ""


async def _evidence(client: AsyncClient, args: argparse.Namespace) -> int:
    from kestrel.cli import evidence  # Arrow is slow to import, and no other action needs it.

    return await evidence.run(client, args)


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
                (each["invoice"], each["campaign"] or "(all campaigns)", name, billed, each["recounted"].get(name, ""))
                for each in answer["differences"]
                for name, billed in each["billed"].items()
                if name != "campaign" and billed != each["recounted"].get(name)
            ),
        )
        say(f"FAILED: invoice {answer['id']} differs from a recount of the raw log.")
    if answer["expired"]:
        note(f"Adjustments to {', '.join(answer['expired'])} were not checked: their raw records have expired.")
    return 0 if answer["ok"] else 1
