"""Every minute is on exactly one invoice, however months are split and zones change."""

import random
from itertools import pairwise
from pathlib import Path

import pytest

from kestrel.billing.books import Invoice, Period
from kestrel.billing.money import Rates
from kestrel.errors import Conflict
from kestrel.serving.calendar import month_range, zone_named
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from tests.billing.accountant import Accountant
from tests.serving.world import World

MONTHS = [f"2026-{number:02}" for number in range(8, 13)]
ZONES = ("UTC", "Pacific/Kiritimati", "Pacific/Pago_Pago", "Asia/Kolkata", "America/Havana", "America/Los_Angeles")


class Clerk(Accountant):
    def __init__(self, folder: Path, tz: str = "UTC") -> None:
        super().__init__(World(folder, 0, 400_000), rates=Rates("USD", tz, cpc="1"))
        self.tz = tz

    def move(self, tz: str) -> None:
        self.tz = tz
        self.set_rates(Rates("USD", tz, cpc="1"))

    def range(self, month: str) -> Period:
        return month_range(month, zone_named(self.tz))

    def bill(self, period: Period | str) -> Invoice:
        invoice, record = self.draft(period)
        assert record is None or self.world.propose(record)
        return invoice


@pytest.mark.parametrize("tz", ["America/Los_Angeles", "Asia/Tokyo"])
def test_a_month_meets_a_part_of_its_neighbour_after_a_change_of_zone(tmp_path: Path, tz: str) -> None:
    clerk = Clerk(tmp_path)
    start, end = clerk.range("2026-10")
    parts = clerk.bill((start, start + DAY_MINUTES)), clerk.bill((end - DAY_MINUTES, end))
    clerk.move(tz)
    assert (clerk.bill("2026-09").end, clerk.bill("2026-11").start) == (parts[0].start, parts[1].end)


def test_a_month_ends_before_the_first_part_of_the_next(tmp_path: Path) -> None:
    clerk = Clerk(tmp_path)
    start, end = clerk.range("2026-11")
    clerk.bill((end, end + 14 * DAY_MINUTES))
    clerk.bill("2026-12")
    assert clerk.draft("2026-11")[0].period == (start, end)
    _, second = clerk.bill((start, start + DAY_MINUTES)), clerk.bill((start + DAY_MINUTES, end))
    assert clerk.bill("2026-11") == second


def test_a_month_leaves_a_gap_that_no_zone_made_and_refuses_a_longer_invoice(tmp_path: Path) -> None:
    clerk = Clerk(tmp_path)
    start, end = clerk.range("2026-11")
    clerk.bill((start - 40 * DAY_MINUTES, start - 60))
    assert clerk.bill("2026-11").period == (start, end)
    clerk.bill((start - 100 * DAY_MINUTES, clerk.range("2026-08")[1]))
    for month in "2026-08", "2026-09":
        with pytest.raises(Conflict, match="overlaps"):
            clerk.bill(month)


@pytest.mark.parametrize("seed", range(100))
def test_every_click_is_billed_once_in_its_currency(tmp_path: Path, seed: int) -> None:
    """Each month may begin with parts, which the operator dates from the invoice before or from the month's start."""
    draw = random.Random(seed)
    clerk = Clerk(tmp_path, draw.choice(ZONES))
    edges = [month_range(month, zone_named("UTC"))[0] for month in MONTHS[1:]]
    minutes = [edge + hour * 60 for edge in edges for hour in range(-15, 13)]
    click = {"type": "click", "advertiser": "a1", "campaign": "c"}
    clerk.world.accept([click | {"id": str(minute), "time": minute * MINUTE_MS} for minute in minutes])
    clerk.world.settle()
    currencies, answers, begun = {0: "USD"}, {}, set()
    steps = [(month, step) for month in MONTHS for step in ("parts", "rest")]
    if seed % 2:
        draw.shuffle(steps)
    for month, step in steps:
        if draw.random() < 0.4:
            clerk.set_rates(Rates("USD", draw.choice(ZONES), cpc="1"), clerk.range("2027-06")[0])
            clerk.tz = clerk.draft((edges[-1] + 32 * DAY_MINUTES, edges[-1] + 33 * DAY_MINUTES))[0].rates.tz
        if step == "rest":
            answers[month] = clerk.bill(month)
        elif month not in begun and draw.random() < 0.6:
            start, end = clerk.draft(month)[0].period
            cuts = sorted(draw.sample(range(start + 2 * DAY_MINUTES, end - 2 * DAY_MINUTES), draw.randint(1, 2)))
            if not seed % 2:
                currencies[cuts[0]] = draw.choice(("USD", "EUR", "JPY"))
                clerk.set_rates(Rates(currencies[cuts[0]], clerk.tz, cpc="1"), cuts[0])
            for part in pairwise([start, *cuts, *[end] * draw.randint(0, 1)]):
                clerk.bill(part)
        begun.add(month)
        assert {each: clerk.bill(each) for each in answers} == answers

    invoices = sorted(clerk.issued, key=lambda invoice: invoice.start)
    assert [each.end for each in invoices[:-1]] == [each.start for each in invoices[1:]]
    for invoice in invoices:
        assert sum(line.clicks for line in invoice.charge.lines) == sum(
            invoice.start <= at < invoice.end for at in minutes
        )
        assert invoice.currency == currencies[max(at for at in currencies if at <= invoice.start)]
    assert sum(float(each.total) for each in invoices) == len(minutes)
    for month, invoice in answers.items():
        assert abs(invoice.end - month_range(month, zone_named("UTC"))[1]) <= 14 * 60
