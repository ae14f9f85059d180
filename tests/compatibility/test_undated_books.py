"""Books from before rates had dates, in the folder that `write_books.py` describes."""

import json
import tarfile
from decimal import Decimal
from pathlib import Path

import msgspec
import pytest

from kestrel.billing import ledger, money
from kestrel.billing.books import Count, Invoice, final_counts_in, invoices_in
from kestrel.billing.stored import UNDATED
from kestrel.billing.tariff import tariff_in
from kestrel.billing.usage import Usage
from kestrel.times import format_minute
from tests.backup.story import HOUR
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, ok, save


class Upgraded:
    def __init__(self, cluster, expected):
        self.cluster, self.start, self.old = cluster, expected["start"], expected["invoices"]

    def issue(self, advertiser, hour):
        order = {"advertiser": advertiser, "from": self.at(hour), "to": self.at(hour + 1)}
        invoice = wait_until(lambda: ok(self.cluster.post("/v1/invoices", order)))
        assert self.verifies(invoice)
        return invoice

    def verifies(self, invoice):
        return ok(self.cluster.post(f"/v1/invoices/{invoice['id']}/verify"))["ok"]

    def at(self, hour):
        return format_minute((self.start + int(hour * HOUR)) // MINUTE)

    def check_old_invoices(self):
        for old in self.old:
            invoice = wait_until(lambda old=old: ok(self.cluster.get(f"/v1/invoices/{old['id']}")))
            assert invoice | {"lines": invoice["lines"][:3]} == old
            assert self.verifies(old)


@pytest.fixture(scope="module")
def books(tmp_path_factory):
    folder = tmp_path_factory.mktemp("undated")
    with tarfile.open(Path(__file__).parent / "books/undated.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    with Cluster(folder / "data", "--trust-clocks") as cluster:
        upgraded = Upgraded(cluster, json.loads((folder / "expected.json").read_text()))
        upgraded.check_old_invoices()
        yield upgraded
        upgraded.check_old_invoices()


def changes(invoice):
    return [(each["impressions"], each["clicks"], each["amount"], *each["causes"]) for each in invoice["adjustments"]]


def test_billed_periods_keep_their_rates_and_all_others_have_the_current_ones(books):
    """Hour 0 was billed at 0.40, and hours 2 and 3 at 0.50. Then the price became 4.00."""
    for hour in 1, 4:
        invoice = books.issue("raised", hour)
        assert (invoice["total"], invoice["adjustments"]) == ("36.00", [])
    history = ok(books.cluster.get("/v1/advertisers/raised/rates/history"))["history"]
    dated = [(None, "4.00"), *zip(map(books.at, (0, 1, 2, 4)), ("0.40", "4.00", "0.50", "4.00"), strict=True)]
    assert [(each["from"], each["rates"]["cpc"]) for each in history] == dated

    save(books.cluster, [event("late", "raised", type="click", time=books.start)])
    assert changes(books.issue("raised", 5)) == [(0, 1, "0.40", "amendment")]
    backdated = {"currency": "USD", "cpc": "1", "from": books.at(2.5)}
    ok(books.cluster.request("PUT", "/v1/advertisers/raised/rates", backdated))
    assert changes(books.issue("raised", 6)) == [(0, 0, "4.50", "rates")]


def test_what_the_old_rounding_left_over_waits_for_a_real_change(books):
    """Six impressions at a CPM of 2.50 were billed one by one, each for 0.00."""
    assert sum(Decimal(each["total"]) for each in books.old if each["advertiser"] == "drifted") == 0
    assert books.issue("drifted", 6)["adjustments"] == []
    save(books.cluster, [event("seventh", "drifted", time=books.start)])
    assert changes(books.issue("drifted", 7)) == [(1, 0, "0.02", "amendment")]


def test_an_old_currency_keeps_its_invoices_and_their_minor_unit(books):
    assert "other_currencies" not in books.issue("moved", 2)
    save(books.cluster, [event("late", "moved", type="click", time=books.start + HOUR)])
    invoice = books.issue("moved", 3)
    ((_, currency, total),) = (each.values() for each in invoice["other_currencies"])
    assert (invoice["total"], invoice["currency"], total, currency) == ("0.27", "EUR", "10", "HUF")


def test_invoices_that_were_filed_cause_no_adjustment(books):
    assert books.issue("wide", 1)["adjustments"] == []


def test_an_old_final_count_is_one_part():
    value = UNDATED + msgspec.msgpack.encode((10, 20, [(10, 20, 1)], {"c1": (5, 2)}))
    assert final_counts_in({"final-10": value}) == {
        (10, 20): Count(10, 20, ((10, 20, 1),), {10: {"c1": Usage(5, 2)}}, None)
    }


@pytest.mark.parametrize(("amount", "installed"), [("10", 2), ("10.25", 0)])
def test_an_old_invoice_keeps_the_minor_unit_of_its_total(monkeypatch, amount, installed):
    monkeypatch.setattr(money.numbers, "get_currency_precision", lambda _: installed)
    rates, charge = {"currency": "HUF", "cpc": "10.25"}, (10, 20, [(10, 20, 1)], [("c1", 0, 1, amount)])
    stored = {"rates": rates, "inv-0-0": (1, 10, 20, None, 0, "HUF", amount, 7, rates, charge, [])}
    entries = {key: UNDATED + msgspec.msgpack.encode(value) for key, value in stored.items()}
    (invoice,), tariff = invoices_in(entries, Invoice).values(), tariff_in(entries, entries.__getitem__)
    assert ledger.differences(invoice, invoice.charge, tariff, [invoice], {10: {"c1": Usage(0, 1)}}) == []
    assert tariff.at(30).digits == 2 - installed
