"""A log that has lost an invoice never gives its id to another total."""

import copy
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from kestrel.billing import decisions
from kestrel.billing.books import Invoice, View, period_id
from kestrel.billing.stored import encode
from kestrel.settings import MINUTE_MS
from tests.billing.accountant import USD, Accountant
from tests.serving.world import HISTORY, START, World

FIRST = START - HISTORY


def with_clicks(folder: Path) -> Accountant:
    accountant = Accountant(world := World(folder, 1))
    click = {"type": "click", "advertiser": "a1", "campaign": "c"}
    world.accept([click | {"id": str(at), "time": at * MINUTE_MS} for at in range(FIRST, START)])
    world.settle()
    return accountant


def books_of(accountant: Accountant) -> View:
    return View.of(accountant.world.timeline, "a1")


def issued_id(accountant: Accountant) -> str:
    accountant.issue(FIRST, START)
    (name,) = books_of(accountant).invoices(accountant.world.store, Invoice)
    return name


def test_an_id_comes_again_only_with_the_same_amounts(tmp_path: Path) -> None:
    accountant = with_clicks(tmp_path)
    before, ids = copy.deepcopy(accountant.world.timeline.books), []
    for cpc in "1", "2", "1":
        accountant.world.timeline.books = copy.deepcopy(before)
        accountant.set_rates(replace(USD, cpc=cpc), FIRST)
        ids.append(issued_id(accountant))
    assert ids[0] == ids[2] != ids[1]


def test_an_invoice_of_level_6_keeps_its_id_and_is_adjusted_under_it(tmp_path: Path) -> None:
    accountant = with_clicks(tmp_path)
    with patch("kestrel.billing.ledger.invoice_id", return_value=period_id(0, "a1", FIRST, START)):
        name = issued_id(accountant)
    assert issued_id(accountant) == name == period_id(0, "a1", FIRST, START)
    accountant.set_rates(replace(USD, cpc="9"), FIRST)
    assert [each.corrects for each in accountant.issue(START, START + 1).adjustments] == [name]


def test_books_take_recorded_entries_only_if_those_continue_their_own(tmp_path: Path) -> None:
    accountant = with_clicks(tmp_path)
    world = accountant.world
    before = copy.deepcopy(world.timeline.books)
    accountant.set_rates(replace(USD, cpc="2"), FIRST)
    invoice = accountant.issue(FIRST, START)
    digests = decisions.read_digests(world.store, books_of(accountant))
    values = decisions.read_values(world.store, books_of(accountant), {*digests.values()})

    world.timeline.books = copy.deepcopy(before)
    accountant.set_rates(replace(USD, cpc="3"), FIRST)
    assert decisions.lacking(world.store, books_of(accountant), digests) is None

    world.timeline.books = before
    lacking = decisions.lacking(world.store, books_of(accountant), digests) or {}
    entries = {key: values[digest] for key, digest in lacking.items()}
    assert world.propose(decisions.book(world.store, 0, world.timeline, books_of(accountant), entries))
    assert accountant.issued == [invoice] and not accountant.issue(START, START + 1).adjustments


def test_a_recorded_invoice_of_expired_minutes_is_not_credited_where_they_are_still_counted(tmp_path: Path) -> None:
    accountant = with_clicks(tmp_path)
    world = accountant.world
    before = copy.deepcopy(world.timeline.books)
    name = issued_id(accountant)
    carried = encode(replace(accountant.issued[0], carried_until=START))
    world.timeline.books = before
    assert world.propose(decisions.book(world.store, 0, world.timeline, books_of(accountant), {name: carried}))
    assert not accountant.issue(START, START + 1).adjustments
