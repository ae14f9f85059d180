"""What invoices have used of budgets beyond what the counts now show. It runs in a worker.

A period that has lost events stays as it was billed, so the live states must charge budgets as the next invoice will.
"""

from kestrel.billing import balances, charges, days
from kestrel.billing.balances import History, Shortfalls
from kestrel.billing.books import Invoice, Positioned, View
from kestrel.billing.budgets import Plan
from kestrel.billing.caps import Balances
from kestrel.billing.overbilling import billed_by_owner
from kestrel.billing.overdelivery import Walk
from kestrel.billing.unknown import may_have_lost, stays_as_billed
from kestrel.storage.store import FileStore


def possible_ends(store: FileStore, history: History, books: View) -> set[int]:
    """The minutes at which a shortfall can end, however the counts change."""
    if (timeline := history.after_loss) is None:
        return set()
    issued = books.invoices(store, Positioned).values()
    return {each.end for each in issued} if any(may_have_lost(timeline, each) for each in issued) else set()


def find(store: FileStore, history: History, books: View, plan: Plan) -> Shortfalls:
    """It reads no raw records. So duplicates that a plugin has found pass for lost until an invoice credits them."""
    if (timeline := history.after_loss) is None or not possible_ends(store, history, books):
        return []
    issued = books.invoices(store, Invoice).values()
    counts = days.count_invoiced(store, timeline, history.blocks, books, plan.tariff, issued)
    unknown = {
        period: billed_by_owner(account)
        for period, account in charges.accounts(issued).items()
        if stays_as_billed(timeline, plan.tariff, account, counts[period])
    }
    return Walk(store, history, books, plan, counts, unknown).shortfalls if unknown else []


def balances_at(
    store: FileStore, history: History, books: View, plan: Plan, minute: int, shortfalls: Shortfalls
) -> tuple[Balances, Shortfalls]:
    """As `balances.balances_at`, with the shortfalls that end by that minute. Returns the later ones too."""
    if not shortfalls:
        return balances.balances_at(store, history, books, plan, minute), []
    # The kept balances of expired minutes know of no shortfall, so their costs go through the rule again.
    costs = {each.start: each.costs for each in balances.read_spent(store, books, 0, history.start)}
    earlier = [each for each in shortfalls if each.end <= minute]
    if (first := history.first_counted(plan)) < minute:
        cuts = {*plan.stretches(first, minute), *(each.end for each in earlier if each.end > first), minute}
        costs |= history.costs(store, books.advertiser, plan.tariff, sorted(cuts))
    balances.bill(used := balances.no_balances(plan), plan, costs, earlier)
    used.turn_to(minute, plan.at(minute))
    return used, shortfalls[len(earlier) :]
