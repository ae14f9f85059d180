"""Turns the edits of one advertiser's rates into the one request that makes them all. Pure."""

from msgspec.structs import replace

from kestrel.billing.edits import RatesEdit, RatesEdits
from kestrel.billing.money import PRICES
from kestrel.cli import options
from kestrel.cli.ratesfile import Edit
from kestrel.errors import Invalid
from kestrel.times import format_minute


def make_plan(edits: list[Edit], stored_zone: str | None) -> RatesEdits:
    """`stored_zone` is None for an advertiser without rates. A date without an offset is in the advertiser's zone."""
    advertiser, checked = edits[0].advertiser, [edit.checked() for edit in edits]
    zones = {edit.named["tz"] for edit in edits if "tz" in edit.named}
    if len(zones) > 1:
        raise Invalid(f"{advertiser} is given the zones {' and '.join(sorted(zones))}, but a zone has no date")
    zone = next(iter(zones), None)
    if stored_zone and zone not in (None, stored_zone) and all(edit.start for edit in edits if "tz" in edit.named):
        raise Invalid(
            f"a zone has no date: {zone} would replace {stored_zone} for all of {advertiser}'s time, the past too. "
            f"If that is meant, first run `kestrel invoice rates` with only --tz {zone}"
        )
    dated: dict[int | None, tuple[Edit, RatesEdit]] = {}
    for edit, change in zip(edits, checked, strict=True):
        start = None
        if edit.start is not None:
            start = options.minute_of(edit.start, f"{edit.source}: from", zone or stored_zone or "UTC")
        if start in dated or (dated and (start is None or None in dated)):
            raise Invalid(f"{edit.source}: {advertiser} has several changes, so each needs a date of its own")
        dated[start] = edit, replace(change, start=None if start is None else format_minute(start))
    in_order = [dated[start] for start in sorted(dated, key=lambda start: start or 0)]
    if stored_zone is None:
        _check_first(in_order)
    return RatesEdits([change for _, change in in_order], zone)


def _check_first(edits: list[tuple[Edit, RatesEdit]]) -> None:
    first, change = edits[0]
    if change.currency is None:
        raise Invalid(f"{first.source}: {first.advertiser} needs a currency, such as --currency USD")
    unset = set(PRICES)
    for edit, change in edits:
        unset = {name for name in unset if getattr(change, name) is None}
        for name in sorted(unset & edit.blank.keys()):
            raise Invalid(
                f"{edit.blank[name]}: {name} is empty, and {edit.advertiser} has none yet; write 0 if that is free"
            )
