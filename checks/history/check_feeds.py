"""Checks of one advertiser's windows from `/v1/changes`, and of its spend."""

import bisect
import itertools
from collections import defaultdict
from decimal import ROUND_HALF_EVEN, Decimal

from .check_answers import FRESH_MS, add_up, check_window, is_plain
from .check_invoices import UNITS, price_of
from .check_records import Records
from .events import CAMPAIGNS
from .findings import Findings
from .prices import Prices
from .record import DAY, MINUTE, Answer, Counts, Record, Spend, Spent, Window, clock
from .recount import Judge, Minute

_STEPS = {"minute": MINUTE, "hour": 60 * MINUTE, "day": DAY}
_NONE = (0, 0, 0, 0)


def check_changes(
    record: Record,
    advertiser: int,
    answers: list[Answer],
    minutes: defaultdict[int, Minute],
    judges: dict[int, Judge],
    final: list[Window],
    findings: Findings,
) -> None:
    """A table that keeps each window's highest version has all that readers saw before the last page was asked for."""
    shown = [(answer.done, w) for answer in filter(is_plain, answers) for w in answer.windows if w.exact and w.counts]
    shown.sort(key=lambda sighting: sighting[0], reverse=True)
    seen: dict[int, Window] = {}
    tables: defaultdict[str, dict[int, Window]] = defaultdict(dict)
    for page in record.pages:
        table, what = tables[page.step], f"advertiser {advertiser}, by {page.step}, at {clock(page.sent)}"
        for window in (window for owner, window in page.windows if owner == advertiser):
            findings.seen["changes"] += 1
            if not window.exact or (window.start % (size := _STEPS[page.step]), window.end - window.start) != (0, size):
                findings.fail("changes", f"{what}: not a whole exact window: {window}")
            elif page.step == "minute":
                asked = "warehouse", advertiser, page.gateway, page.sent, page.done, window.start, window.end
                answer = Answer(*asked, None, 0, False, window.version, window.end, [window])
                check_window(answer, window, minutes[window.start], judges, findings)
            held = table.setdefault(window.start, window)
            if held.version == window.version and held.counts != window.counts:
                findings.fail("changes", f"{what}: one version has two counts: {held}, then {window}")
            elif held.version < window.version:
                table[window.start] = window
        if page.complete and page.step == "minute":
            while shown and shown[-1][0] < page.sent:
                window = shown.pop()[1]
                seen[window.start] = max(seen.get(window.start, window), window, key=lambda each: each.version)
            for start, window in seen.items():
                kept = table.get(start)
                if not kept or (kept.version <= window.version and kept.counts != window.counts):
                    findings.fail("changes", f"{what}: the table has {kept}, and a reader had seen {window}")
        if page.last:
            findings.seen["final tables of changes"] += 1
            _check_table(table, _STEPS[page.step], final, what, findings)


def _check_table(table: dict[int, Window], size: int, final: list[Window], what: str, findings: Findings) -> None:
    """The run's last hour and day may not be wholly exact yet."""
    for start in {*table, *(window.start // size * size for window in final)}:
        counts = add_up(window for window in final if start <= window.start < start + size)
        if (table[start].counts if start in table else {}) != counts and (
            start in table or start + size <= final[-1].end
        ):
            findings.fail("changes", f"{what}: the last table has {table.get(start)}; {clock(start)} has {counts}")


def check_spend(
    record: Record,
    advertiser: int,
    minutes: defaultdict[int, Minute],
    records: Records,
    final: list[Window],
    findings: Findings,
) -> None:
    """Spend names no position or epoch, so it must lie between bounds. After the last event they meet."""
    prices, error = Prices(record, record.advertisers[advertiser]), record.clock_error
    spends = [each for each in record.spends if each.advertiser == advertiser]
    all_sent = _all_sent(record, advertiser, minutes) if spends else {}
    for spend in spends:
        what = f"advertiser {advertiser}, {clock(spend.sent)} to {clock(spend.done)}, as of {clock(spend.as_of)}"
        if spend.as_of > spend.done + error or (not spend.stale and spend.as_of < spend.sent - FRESH_MS - error):
            findings.fail("staleness", f"spend is from the future, or old and not marked stale: {what}")
        if (today := int(spend.sent - MINUTE) // DAY * DAY) != int(spend.done + MINUTE) // DAY * DAY:
            continue  # Which day it is depends on the cluster's clock.
        since, sides = min(spend.sent, spend.as_of - error), dict[int, tuple[list[Counts], list[Counts]]]()
        for start, minute in minutes.items() if not spend.last else ():
            if today <= start < today + DAY:
                owed = bisect.bisect_left(range(len(minute.positions)), spend.as_of - error, key=minute.first_omission)
                most = bisect.bisect_right(all_sent[start], spend.done)
                judges = records.judges_between(start, since, spend.done)
                sides[start] = [minute.counts(j, owed) for j in judges], [minute.counts(j, most) for j in judges]
        if spend.last:
            sides = {each.start: ([each.counts], [each.counts]) for each in final if today <= each.start < today + DAY}
        findings.seen["final spends" if spend.last else "spends"] += 1
        for campaign in {*CAMPAIGNS, *spend.campaigns}:
            if problem := _spend_problem(spend, campaign, sides, prices, since):
                findings.fail("spend", f"{what}: {campaign} {problem}")


def _all_sent(record: Record, advertiser: int, minutes: dict[int, Minute]) -> dict[int, list[float]]:
    """For each record of each minute, the time by which it and all before it had been sent."""
    owner, log, first = record.events.advertiser, record.logs[advertiser], dict[int, float]()
    for post in reversed(record.posts):
        first |= {serial: post.sent for serial in post.serials if owner[serial] == advertiser}
    sent = {position: first.get(serial, 0) for position, serial in zip(log.positions, log.serials, strict=True)}
    return {start: [*itertools.accumulate(map(sent.__getitem__, m.positions), max)] for start, m in minutes.items()}


def _spend_problem(
    spend: Spend, campaign: str, sides: dict[int, tuple[list[Counts], list[Counts]]], prices: Prices, since: float
) -> str | None:
    bounds, unit = [], Decimal(1)
    for side, pick in enumerate((min, max)):
        impressions, clicks, amount = 0, 0, Decimal()
        for start, choices in sides.items():
            valid = [pick((each.get(campaign, _NONE)[kind] for each in choices[side]), default=0) for kind in (0, 1)]
            if not (rates := prices.of(start, since, spend.done)):
                return f"has spend without rates for {clock(start)}"
            cpm, cpc = (pick(price_of(each, campaign, name) for each in rates) for name in ("cpm", "cpc"))
            impressions, clicks, unit = impressions + valid[0], clicks + valid[1], UNITS[rates[0]["currency"]]
            amount += valid[0] * cpm / 1000 + valid[1] * cpc
        bounds.append((impressions, clicks, amount.quantize(unit, ROUND_HALF_EVEN)))
    got = spend.campaigns.get(campaign, Spent(0, 0, "0"))
    values = got.impressions, got.clicks, Decimal(got.amount)
    if all(low <= value <= high for low, value, high in zip(bounds[0], values, bounds[1], strict=True)):
        return None
    return f"has {values}, which is not between {bounds[0]} and {bounds[1]}"
