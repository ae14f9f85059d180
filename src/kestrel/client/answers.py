"""The shapes of answers. They are the API's JSON, as plain dictionaries."""

from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from typing import Any, NotRequired, TypedDict

from kestrel.errors import Invalid

Time = datetime | int | str
"""A datetime with a zone, epoch milliseconds, or RFC 3339."""
Where = Mapping[str, str | int | Sequence[str | int | None] | None]
"""Each field with the value that it must have, or with several alternatives. None matches null."""


class TypeTally(TypedDict):
    count: int
    invalid: int
    sum: NotRequired[str]
    missing: NotRequired[int]


class Tally(TypedDict):
    impressions: int
    clicks: int
    invalid_impressions: int
    invalid_clicks: int
    types: NotRequired[dict[str, TypeTally]]


class ViewRow(Tally):
    key: list[str | None]


class Window(TypedDict):
    start: str
    end: str
    kind: str
    closed: bool
    version: Any
    """An integer, or for the whole network its digits."""
    versions: NotRequired[list[int]]
    """For the whole network: each partition's version. The same list always has the same counts."""
    epoch: int
    epochs: NotRequired[list[int]]
    cause: NotRequired[str]
    through: NotRequired[int]
    incomplete: NotRequired[bool]
    campaigns: dict[str, Tally]
    advertisers: NotRequired[dict[str, Tally]]
    """For the whole network, it takes the place of `campaigns`."""
    rows: NotRequired[list[ViewRow]]
    """With `view`, it takes the place of `campaigns`."""
    overflow: NotRequired[bool]
    other: NotRequired[Tally]


class Counts(TypedDict):
    advertiser: str
    known: NotRequired[bool]
    as_of: str
    age_ms: int | None
    stale: bool
    cursor: Any
    """An integer, or for the whole network opaque text."""
    exact_until: str
    floor: NotRequired[str]
    raw_floor: NotRequired[str]
    ranked: NotRequired[int]
    fields: NotRequired[list[str]]
    replayed_through: NotRequired[int]
    windows: list[Window]


class ChangedWindow(Window):
    advertiser: str


class Outage(TypedDict):
    partition: int
    reason: str


Range = TypedDict("Range", {"from": str, "to": str})


class Changes(TypedDict):
    windows: list[ChangedWindow]
    cursor: str
    more: bool
    unavailable: list[Outage]
    expired: NotRequired[list[Range]]


class CountsOptions(TypedDict, total=False):
    campaign: str | None
    step: str
    tz: str
    top: int | None
    offset: int | None
    search: str | None
    view: str | None
    where: Where | None


class BreakdownOptions(TypedDict, total=False):
    advertiser: str | None
    campaign: str | None
    top: int | None
    where: Where | None
    step: str | None
    tz: str | None
    distinct: str | None
    on_progress: Callable[[int, int, int], None]
    """Called twice a second with the pass, its finished tasks and all its tasks."""


class Prices(TypedDict, total=False):
    """Decimal text: `cpm` for a thousand valid impressions, `cpc` for a valid click."""

    cpm: str
    cpc: str
    prices: dict[str, dict[str, str]]
    """By type of event: `each`, `of_sum` or both."""


class Rates(Prices):
    currency: str
    tz: NotRequired[str]
    campaigns: NotRequired[dict[str, Prices]]


Period = tuple[Time, Time] | str
"""From and to, or a month such as "2027-01" in the advertiser's zone."""


def where_texts(where: Where | None) -> list[str] | None:
    texts = []
    for field, given in (where or {}).items():
        values = [given] if given is None or isinstance(given, str | int) else given
        if ":" in field or not values:
            raise Invalid(f"where needs a field without a colon, and at least one value, not {field!r}: {given!r}")
        texts += [f"{field}:{'' if value is None else value}" for value in values]
    return texts or None


def time_text(time: Time) -> str:
    if not isinstance(time, datetime):
        return str(time)
    if time.utcoffset() is None:
        raise Invalid(f"{time} has no time zone; give it one, such as datetime.UTC")
    return str(round(time.timestamp() * 1000))
