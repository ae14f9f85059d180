"""Turns edits of one advertiser's rates into the changes to send. Pure."""

from decimal import Decimal

from msgspec import Struct

from kestrel.cli import options
from kestrel.cli.ratesfile import PRICES, Edit, Json, merge
from kestrel.errors import Invalid
from kestrel.times import format_minute

Changes = dict[int, Json]
"""Rates, by their first minute."""
_Field = tuple[str | None, str]
"""A campaign or None for the default, and `cpm` or `cpc`."""


class Plan(Struct):
    is_first: bool
    """The advertiser has no rates yet."""
    steps: dict[int | None, Json] = {}
    """The rates to set, in order, by their first minute. None stands for rates without a date."""
    notes: list[str] = []


def make_plan(changes: Changes, next_minute: int, edits: list[Edit]) -> Plan:
    """Each edit changes the rates that apply at its minute. A date without an offset is in the advertiser's zone."""
    advertiser, changes, plan = edits[0].advertiser, dict(changes), Plan(not changes)
    zones = {zone for edit in edits if isinstance(zone := (edit.values | edit.flags).get("tz"), str)}
    if len(zones) > 1:
        raise Invalid(f"{advertiser} is given the zones {' and '.join(sorted(zones))}, but a zone has no date")
    zone = next(iter(zones), rates_at(changes, 0).get("tz", "UTC"))
    dated: dict[int | None, Edit] = {}
    for edit in edits:
        start = None if edit.start is None else options.minute_of(edit.start, f"{edit.source}: from", zone)
        if start in dated or (dated and None in (start, *dated)):
            raise Invalid(f"{edit.source}: {advertiser} has several changes, so each needs a date of its own")
        dated[start] = edit
    for start, edit in sorted(dated.items(), key=lambda item: item[0] or 0):
        minute = next_minute if start is None else start
        before = rates_at(changes, minute)
        after = plan.steps[start] = edit.applied_to(before, zone)
        later = {first: rates for first, rates in sorted(changes.items()) if first > minute}
        is_priced = any(first <= minute for first in changes)
        altered = _differences(before, after) if is_priced and not edit.replaces else set()
        carried, end = _carry(altered, before, after, later)
        changes |= {minute: after} | carried
        plan.steps |= {first: rates | {"tz": zone} for first, rates in carried.items()}
        since = f"{advertiser}: the change from {format_minute(minute)}"
        if carried:
            dates = ", ".join(map(format_minute, carried))
            plan.notes.append(f"{since} also holds after {dates}, where only other prices changed.")
        if end is not None and end not in dated and _lapses(edit, after, changes[end]):
            plan.notes.append(f"{since} ends at {format_minute(end)}, where a later change sets other prices.")
    return plan


def rates_at(changes: Changes, minute: int) -> Json:
    """Before the first change these are its rates, which an edit of those minutes then starts from."""
    return changes.get(max((start for start in changes if start <= minute), default=min(changes, default=0)), {})


def _carry(altered: set[_Field], before: Json, after: Json, later: Changes) -> tuple[Changes, int | None]:
    """Takes new prices on through the later changes that were about other prices. Also gives where any of them ends.

    A later change that altered nothing can only have been meant to confirm the prices, so they all end there.
    """
    carried: Changes = {}
    end = None
    for first, rates in later.items():
        own = _differences(before, rates)
        lasting = altered - own if own and rates["currency"] == after["currency"] == before["currency"] else set()
        if end is None and (lasting != altered or not lasting):
            end = first
        if not lasting:
            break
        prices: Json = {"campaigns": {}}
        for campaign, name in lasting:
            target = prices if campaign is None else prices["campaigns"].setdefault(campaign, {})
            target[name] = (after if campaign is None else after["campaigns"][campaign])[name]
        carried[first], altered, before = merge(rates, prices), lasting, rates
    return carried, end


def _lapses(edit: Edit, after: Json, following: Json) -> bool:
    """Whether the following rates differ in anything that the edit sets."""
    differences = _differences(after, following)
    if not edit.replaces:
        differences &= _prices(edit.named).keys()
    return bool(differences) or after["currency"] != following["currency"]


def _differences(one: Json, other: Json) -> set[_Field]:
    free: dict[_Field, Decimal] = {(None, name): Decimal(0) for name in PRICES}
    return {field for field, _ in (free | _prices(one)).items() ^ (free | _prices(other)).items()}


def _prices(rates: Json) -> dict[_Field, Decimal]:
    owners = [(None, rates), *rates.get("campaigns", {}).items()]
    return {(campaign, name): Decimal(own[name]) for campaign, own in owners for name in PRICES if own.get(name)}
