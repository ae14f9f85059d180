"""Edits of a type's prices, beside a naive model of the prices in effect in every minute."""

from decimal import Decimal
from random import Random

import msgspec
import pytest

from kestrel.billing.money import TYPE_PRICES, Rates
from tests.billing.test_edits import Desk
from tests.serving.world import START


def entry(owner, **prices):
    own = {"prices": {"click": prices}}
    return own if owner == "default" else {"campaigns": {owner: own}}


def in_effect(desk, minute, owner):
    types = desk.tariff.price(START + minute, owner).types
    return list(types[0][1:]) if types else [0, 0]


def naive(entries, owner):
    return {name: entries.get(owner, entries["default"]).get(name, "0") for name in TYPE_PRICES}


@pytest.mark.parametrize("seed", range(60))
def test_an_edit_changes_only_the_price_that_it_names_until_its_next_change(tmp_path, seed):
    random, desk, minutes = Random(seed), Desk(tmp_path), []

    def draw():
        return {name: random.choice("012") for name in random.sample(TYPE_PRICES, random.randint(1, 2))}

    for start in range(0, 12, 3):
        entries = {"default": draw()} | ({"spring": draw()} if random.random() < 0.5 else {})
        rates = {key: value for owner, own in entries.items() for key, value in entry(owner, **own).items()}
        desk.set_rates(msgspec.convert({"currency": "USD"} | rates, Rates), START + start)
        minutes += [entries] * 3
    owner, name, start = random.choice(["default", "spring"]), random.choice(TYPE_PRICES), random.randrange(12)
    desk.edit(entry(owner, **{name: "7"}) | {"from": start})
    holds = False
    for minute, now in enumerate(minutes):
        before = minutes[minute - 1]
        changes = owner in before | now and naive(before, owner)[name] != naive(now, owner)[name]
        changes |= (owner in before) != (owner in now) and name in (before | now)[
            owner
        ]  # It begins or ends as its own.
        holds = minute == start or (holds and not changes)
        edited = now | {owner: naive(now, owner) | {name: "7"}} if holds else now
        for each in "default", "spring":
            assert in_effect(desk, minute, each) == [*map(Decimal, naive(edited, each).values())], (minute, each)


@pytest.mark.parametrize(("later", "fee"), [({"of_sum": "2"}, 7), ({"of_sum": "2", "each": "5"}, 5)])
def test_a_later_edit_ends_a_fee_only_if_it_names_one(tmp_path, later, fee):
    desk = Desk(tmp_path)
    desk.edit(entry("default", each="5", of_sum="1") | {"currency": "USD"})
    desk.edit(entry("spring", **later) | {"from": 20})
    desk.edit(entry("spring", each="7") | {"from": 10})
    assert [in_effect(desk, minute, "spring") for minute in (9, 10, 20)] == [[5, 1], [7, 1], [fee, 2]]


def test_a_new_currency_gives_a_campaign_no_fee_that_it_did_not_have(tmp_path):
    desk = Desk(tmp_path)
    desk.edit(entry("default", each="5") | entry("spring", of_sum="1") | {"currency": "USD", "replaces": True})
    desk.edit(entry("default", each="500") | entry("spring", of_sum="100") | {"currency": "JPY", "from": 10})
    assert [in_effect(desk, minute, "spring") for minute in (9, 10)] == [[0, 1], [0, 100]]


def test_an_inherited_price_follows_the_default_through_one_request(tmp_path):
    desk = Desk(tmp_path)
    desk.edit(entry("default", each="5", of_sum="1") | {"currency": "USD"})
    desk.edit({"cpc": "1", "from": 30})
    desk.edit(entry("spring", each="7") | {"from": 10}, entry("default", of_sum="2") | {"from": 20})
    assert [in_effect(desk, minute, "spring") for minute in (10, 20, 30)] == [[7, 1], [7, 2], [7, 2]]


@pytest.mark.parametrize(
    ("named_later", "share"), [({}, 3), ({"of_sum": "2"}, 2), ({"of_sum": "2", "each": "8"}, 2), ({"each": "8"}, 3)]
)
def test_copies_of_a_default_that_changes_end_no_edit_unless_they_were_named(tmp_path, named_later, share):
    desk = Desk(tmp_path)
    desk.edit(entry("default", each="5", of_sum="1") | {"currency": "USD"})
    desk.edit(entry("default", of_sum="2") | {"from": 20})
    desk.edit(entry("spring", each="7") | {"from": 10})
    if named_later:
        desk.edit(entry("spring", **named_later) | {"from": 20})
    desk.edit(entry("spring", of_sum="3") | {"from": 10})
    assert [in_effect(desk, minute, "spring") for minute in (10, 20)] == [
        [7, 3],
        [int(named_later.get("each", 7)), share],
    ]


@pytest.mark.parametrize("how", ["in one edit", "in two", "in a whole set"])
def test_a_campaigns_price_that_is_changed_along_with_the_default_ends_an_edit(tmp_path, how):
    desk = Desk(tmp_path)
    desk.edit(entry("default", of_sum="1") | entry("spring", of_sum="1") | {"currency": "USD"})
    if how == "in two":
        desk.edit(entry("default", of_sum="2") | {"from": 20})
    terms = {"from": 20, "currency": "USD", "replaces": how == "in a whole set"}
    desk.edit(entry("default", of_sum="2") | entry("spring", of_sum="2") | terms)
    desk.edit(entry("spring", of_sum="3") | {"from": 10})
    assert [in_effect(desk, minute, "spring") for minute in (10, 20)] == [[0, 3], [0, 2]]


@pytest.mark.parametrize("seed", range(40))
def test_each_of_many_edits_holds_until_the_next_date_that_named_its_price(tmp_path, seed):
    random, desk = Random(seed), Desk(tmp_path)
    desk.edit(entry("default", each="1") | {"currency": "USD"})
    minutes, named = [{"default": {"each": "1"}} for _ in range(5)], set()
    for step in range(12):
        start, owners = random.randrange(5), random.choice([["default"], ["spring"], ["spring"], ["default", "spring"]])
        # Only a price that is named alone may be the one in force, and still be a change.
        prices = {
            owner: (random.choice(TYPE_PRICES), random.choice("012") if len(owners) == 1 else f"1{step}")
            for owner in owners
        }
        edit = {key: value for owner, price in prices.items() for key, value in entry(owner, **dict([price])).items()}
        desk.edit(edit | {"from": start})
        if step % 4 == 0:
            desk.edit(tz=f"Etc/GMT+{step}")
        for owner, (name, text) in prices.items():
            for minute in range(start, next((each for each in range(start + 1, 5) if (owner, name, each) in named), 5)):
                minutes[minute][owner] = naive(minutes[minute], owner) | {name: text}
            named.add((owner, name, start))
        for minute, entries in enumerate(minutes):
            for each in "default", "spring":
                assert in_effect(desk, minute, each) == [*map(Decimal, naive(entries, each).values())], (step, minute)


@pytest.mark.parametrize("whole", [False, True])
def test_a_fee_that_is_kept_against_a_new_default_ends_an_earlier_edit(tmp_path, whole):
    desk = Desk(tmp_path)
    desk.edit(entry("default", each="5") | {"currency": "USD"})
    later = entry("default", each="8") | {"from": 20, "currency": "USD", "replaces": whole}
    desk.edit(later)
    desk.edit((later if whole else {"from": 20}) | entry("spring", each="5"))
    desk.edit(entry("spring", each="2") | {"from": 10})
    assert [in_effect(desk, minute, "spring") for minute in (9, 10, 20)] == [[5, 0], [2, 0], [5, 0]]


def test_a_file_that_changes_only_the_cpc_ends_no_edit_of_a_fee(tmp_path):
    desk = Desk(tmp_path)
    whole = entry("default", each="5") | entry("spring", each="5", of_sum="1") | {"currency": "USD", "replaces": True}
    desk.edit(whole | {"cpc": "0.40"})
    desk.edit(whole | {"cpc": "0.50", "from": 20})
    desk.edit(entry("spring", each="7") | {"from": 10})
    assert [in_effect(desk, minute, "spring") for minute in (9, 10, 20)] == [[5, 1], [7, 1], [7, 1]]
