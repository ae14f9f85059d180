"""Checks one advertiser's overdelivery and credits, against a minute-by-minute model of its budgets."""

from collections import Counter
from collections.abc import Iterable, Iterator
from decimal import Decimal
from typing import Any

from .findings import milliseconds
from .record import MINUTE, NO_ANSWER, Record

Json = dict[str, Any]
Owner = str | None
"""A campaign, or None for the advertiser."""
_DAY = 24 * 60 * MINUTE


def budgets_in(rates: Json) -> dict[Owner, Json]:
    owners: list[tuple[Owner, Json]] = [(None, rates), *rates["campaigns"].items()]
    return {owner: own["budgets"] for owner, own in owners if "budgets" in own}


def billed_by_minute(costs: dict[int, Counter[str]], budgets: dict[Owner, Json]) -> dict[int, dict[Owner, Decimal]]:
    """The budgets hold for all time, and their days are those of UTC."""
    used, billed = dict[tuple[Owner, str, int], Decimal](), dict[int, dict[Owner, Decimal]]()

    def cap(owner: Owner, minute: int, cost: Decimal) -> Decimal:
        limits = {
            (owner, kind, minute // _DAY * (kind == "day")): text for kind, text in budgets.get(owner, {}).items()
        }
        amount = min([cost, *(Decimal(text) - used.get(key, 0) for key, text in limits.items())])
        used.update({key: used.get(key, 0) + amount for key in limits})
        return amount

    for minute, own in sorted(costs.items()):
        billed[minute] = {name: cap(name, minute, Decimal(cost)) for name, cost in own.items()}
        billed[minute][None] = cap(None, minute, sum(billed[minute].values(), Decimal()))
    return billed


def cap_problems(
    invoices: Iterable[Json], budgets: dict[Owner, Json], billed: dict[int, dict[Owner, Decimal]], unit: Decimal
) -> Iterator[str]:
    """Of books in which all is adjusted."""
    paid, lines, minutes = dict[Owner, Decimal](), Counter[Owner](), list[int]()
    for invoice in invoices:
        minutes += range(milliseconds(invoice["from"]), milliseconds(invoice["to"]), MINUTE)
        for entry in (*invoice["lines"], *invoice["adjustments"], *invoice.get("overdelivery", ())):
            for owner in {entry["campaign"], None}:
                paid[owner] = paid.get(owner, 0) + Decimal(entry["amount"])
                lines[owner] += len(entry.get("lines", [entry])) if "clicks" in entry else 0
    for owner, amount in paid.items():
        due = sum((billed.get(minute, {}).get(owner, 0) for minute in minutes), Decimal())
        if abs(amount - due) > unit * lines[owner]:
            yield f"{owner or 'all campaigns'}: {amount} is billed in all, but the budgets {budgets} allow {due}"
        days = {"day": len({minute // _DAY for minute in minutes}), "total": 1}
        for kind, limit in budgets.get(owner, {}).items():
            if amount > Decimal(limit) * days[kind]:
                yield f"{owner or 'all campaigns'}: {amount} is billed in all, over the {kind} budget of {limit}"


def credit_problems(record: Record, advertiser: str, invoices: Iterable[Json], last_asked: float) -> Iterator[str]:
    """A credit is listed once, as it was posted, and surely if it was confirmed before the last invoice."""
    calls = [call for call in record.calls if call.path == f"/v1/advertisers/{advertiser}/credits"]
    posted = {call.body["id"]: Decimal(call.body["amount"]) for call in calls if call.status in (200, 503, NO_ANSWER)}
    listed = [credit for invoice in invoices for credit in invoice.get("credits", ())]
    times = Counter(credit["id"] for credit in listed)
    for credit in listed:
        if times[credit["id"]] > 1 or posted.get(credit["id"]) != Decimal(credit["amount"]):
            yield f"the credit {credit} is listed {times[credit['id']]} times; these were posted: {posted}"
    for call in calls:
        if call.status == 200 and call.done < last_asked and not times[call.body["id"]]:
            yield f"no invoice lists the credit {call.body}"
        if call.status in (409, 422):
            yield f"the credit {call.body} was refused: {call.reply}"
