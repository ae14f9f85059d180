"""Adjustments name their true causes, and never keep an advertiser, or a run, from being billed."""

import argparse
import asyncio
import json
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import pyarrow.compute as pc
import pytest

from kestrel.billing import ledger
from kestrel.billing.drafting import Drafting, draft_invoices
from kestrel.billing.late import NeedsArchives
from kestrel.billing.money import Rates
from kestrel.billing.stored import encode
from kestrel.cli import invoice as command
from kestrel.counting.epoch import NEWEST, Epoch
from kestrel.counting.rules import Definition
from kestrel.counting.text import Text
from kestrel.counting.versions import version
from kestrel.errors import Invalid
from kestrel.settings import MINUTE_MS
from kestrel.timeline.records import Activate, BeginEpoch
from tests.billing.test_dated_rates import FIRST, Shop

ANY_CASE = 5050


@version(ANY_CASE)
class IdsInAnyCase(Definition):
    @staticmethod
    def identity(events):
        return Text.from_arrow(pc.ascii_lower(events.text("id").to_arrow()))


@pytest.mark.parametrize("currency", ["USD", "EUR"])
def test_adjustments_that_fit_no_invoice_get_several(tmp_path: Path, monkeypatch, currency: str) -> None:
    shop = Shop(tmp_path, Rates("USD", cpc="1"))
    for minute in range(FIRST, FIRST + 7):
        for campaign in "abcde":
            shop.send(1, minute, campaign=campaign, publisher="fraud")
        shop.issue(minute, minute + 1)
    shop.set_rates(Rates(currency, cpc="1"), FIRST + 7)
    shop.block("fraud")
    monkeypatch.setattr(ledger, "INVOICE_BYTES", 500)
    last = shop.issue(FIRST + 7, FIRST + 8)
    new = shop.issued[7:]
    assert len(new) > 2 and all(sum(len(encode(charge)) for charge in each.adjustments) <= 500 for each in new)
    assert [total for _, _, total in last.other_currencies] == [each.total for each in new[:-1]]
    assert sum(Decimal(each.total) for each in new) == -35
    assert shop.adjustments() == []

    monkeypatch.setattr(ledger, "INVOICE_BYTES", 50)
    for campaign in "abcde":
        shop.send(1, FIRST, campaign=campaign)
        shop.send(1, FIRST + 8, campaign=campaign)
    with pytest.raises(Invalid, match="shorter periods"):
        shop.issue(FIRST + 8, FIRST + 9)
    shop.issue(FIRST + 9, FIRST + 10)
    assert shop.billed(FIRST).total() == 5


def test_a_run_names_the_advertiser_that_is_refused_and_bills_the_rest(capsys) -> None:
    class Cluster:
        def __init__(self):
            self.transport, self.timeout = self, 30

        async def call(self, *_):
            return SimpleNamespace(
                json=lambda: {"advertisers": [{"advertiser": each, "rates": True} for each in "abc"]}
            )

        async def invoice(self, advertiser, *_, **__):
            if advertiser == "a":
                raise Invalid("too large")
            return {"id": advertiser, "currency": "USD", "total": "1.00"}

    args = argparse.Namespace(month="2026-12", accept_missing=False, dry_run=False, concurrency=1, json=True)
    assert asyncio.run(command._issue_all(Cluster(), args)) == 1
    run = json.loads(capsys.readouterr().out)
    assert (run["failed"], run["totals"]) == ([{"advertiser": "a", "reason": "too large"}], {"USD": "2.00"})
    args.month = "2026-13"
    with pytest.raises(Invalid, match="not a month"):
        asyncio.run(command._issue_all(Cluster(), args))


def click(shop: Shop, campaign: str, *ids: str) -> None:
    event = {"type": "click", "advertiser": "a1", "campaign": campaign, "publisher": "p", "time": FIRST * MINUTE_MS}
    shop.world.accept([event | {"id": each} for each in ids])
    shop.world.settle()


def redefine(shop: Shop, definition: int) -> None:
    number = shop.world.timeline.last_epoch + 1
    assert shop.world.propose(BeginEpoch(Epoch(number, definition=definition), FIRST))
    assert shop.world.propose(Activate(number))
    shop.world.settle()


def test_a_fix_to_deduplication_is_an_epoch_and_late_events_are_an_amendment(tmp_path: Path) -> None:
    shop = Shop(tmp_path, Rates("USD", cpc="1"))
    click(shop, "fixed", "a", "A")
    click(shop, "both", "b", "B", "c", "C")
    click(shop, "late", "d")
    shop.issue(FIRST, FIRST + 1)
    redefine(shop, ANY_CASE)
    click(shop, "fixed", "a")
    click(shop, "both", "e")
    click(shop, "late", "f")
    assert shop.adjustments() == [
        ("both", 0, -1, "-1.00", "amendment", "epoch"),
        ("fixed", 0, -1, "-1.00", "epoch"),
        ("late", 0, 1, "1.00", "amendment"),
    ]
    redefine(shop, 1)
    assert shop.adjustments() == [("both", 0, 2, "2.00", "epoch"), ("fixed", 0, 1, "1.00", "epoch")]


def test_raw_records_are_read_only_where_the_idea_of_a_duplicate_has_changed(tmp_path: Path) -> None:
    """They may lie in a bucket that is down."""
    shop = Shop(tmp_path, Rates("USD", cpc="1"))

    def draft_without_them():
        job = Drafting.of(shop.world.timeline, 0, "a1", (FIRST + 1, FIRST + 2))
        (invoice,) = draft_invoices(shop.world.store, job)[0].values()
        return [line.causes for line in invoice.adjustments[0].lines]

    click(shop, "c", "a")
    redefine(shop, 1)
    shop.issue(FIRST, FIRST + 1)
    click(shop, "c", "b")
    redefine(shop, NEWEST)
    assert draft_without_them() == [("amendment",)]
    redefine(shop, ANY_CASE)
    with pytest.raises(NeedsArchives):
        draft_without_them()
