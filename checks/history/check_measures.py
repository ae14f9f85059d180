"""Compares the added type, the sums, the views, spend and invoices with a recount of the raw log, in fractions."""

import functools
import json
import math
import operator
import re
from bisect import bisect_right
from collections import Counter, defaultdict
from fractions import Fraction
from typing import Any

from .events import PLACEHOLDERS, PROFILES
from .findings import Findings, milliseconds
from .measures import ADDED, RATES
from .record import DAY, MINUTE, Measured, Record, Sighting, Sold, clock
from .recount import AS_LOGGED, Judge

CHECK = "sums and views"
Json = dict[str, Any]


@functools.cache
def _amount(text: str, places: int) -> Fraction | None:
    text = json.loads(text) if text.startswith('"') else text
    is_number = re.fullmatch(r"-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?", text)
    return round(Fraction(text), places) if is_number and 0 <= Fraction(text) < 10**9 else None


def _key(event: Sold, field: str) -> str | None:
    if field == "campaign":
        return PROFILES[event.profile].campaign
    return _spelling(event.fields.get(field, "null"))


@functools.cache
def _spelling(text: str) -> str | None:
    value = json.loads(text)
    return str(value) or None if isinstance(value, str | int) else None


def _decimal(number: Fraction) -> str:
    return re.sub("0{1,3}$", "", "{}.{:09}".format(*divmod(int(number * 10**9), 10**9)))


def events_in(tally: Json) -> int:
    added = tally.get("types", {}).get(ADDED, {"count": 0, "invalid": 0})
    basic = (tally[f"{validity}{kind}s"] for validity in ("", "invalid_") for kind in ("impression", "click"))
    return int(sum(basic) + added["count"] + added["invalid"])


def _cost(tally: Json) -> Fraction:
    cost: Fraction = tally["clicks"] * Fraction(RATES["cpc"])
    for kind, own in tally.get("types", {}).items():
        price = RATES["prices"].get(kind, {})
        cost += own["count"] * Fraction(price.get("each", 0))
        cost += Fraction(own.get("sum", 0)) * Fraction(price.get("of_sum", 0))
    return cost


def _billable(campaigns: dict[str, Json]) -> Counter[tuple[str, str]]:
    """By campaign and figure: its valid events, and its sums in billionths."""
    figures: Counter[tuple[str, str]] = Counter()
    for name, tally in campaigns.items():
        types = tally.get("types", {})
        figures.update({(name, kind): tally[kind] for kind in ("impressions", "clicks")})
        figures[name, ADDED] = types.get(ADDED, {}).get("count", 0)
        for kind, own in types.items():
            figures[name, f"{kind} sum"] = int(Fraction(own.get("sum", 0)) * 10**9)
    return +figures


class _Advertiser:
    def __init__(
        self, record: Record, books: Measured, number: int, judges: dict[int, Judge], findings: Findings
    ) -> None:
        self._record, self._findings, self._name = record, findings, books.advertisers[number]
        self._epochs, self._judges = {each["epoch"]: each for each in record.epochs}, judges
        self._verdicts: dict[tuple[int, int], list[bool]] = {}
        self._recount = functools.lru_cache(256)(self._count)
        self._last: dict[tuple[str, str, int], Json] = {}
        self._positions: defaultdict[int, list[int]] = defaultdict(list)
        self._events: defaultdict[int, list[Sold]] = defaultdict(list)
        """By minute, the records that are no duplicates. All copies of an id have the same time."""
        seen = set()
        for position, serial in books.logs[number]:
            if ((event := books.events[serial]).type, event.key) not in seen:
                seen.add((event.type, event.key))
                self._positions[start := event.time // MINUTE * MINUTE].append(position)
                self._events[start].append(event)
        logged = {serial for _, serial in books.logs[number]}
        for serial, event in enumerate(books.events):
            if event.advertiser == number and event.is_durable and serial not in logged:
                findings.fail("durability", f"{event} of {self._name} was acknowledged, and is not in the log")

    def _judged(self, start: int, number: int, counted: int) -> list[tuple[Sold, bool]]:
        if (start, number) not in self._verdicts:
            rules, definition = self._epochs[number]["rules"] or {}, self._epochs[number]["definition"]
            cap, nobody = rules.get("max_clicks_per_user"), [None, *PLACEHOLDERS] if definition == AS_LOGGED else [None]
            clicks: Counter[tuple[str | None, str]] = Counter()
            self._verdicts[start, number] = verdicts = []
            for event in self._events[start]:
                profile, is_valid = PROFILES[event.profile], not self._judges[number].blocks(event.profile)
                if is_valid and event.type == "click" and cap is not None and profile.user not in nobody:
                    clicks[profile.user, profile.campaign] += 1
                    is_valid = clicks[profile.user, profile.campaign] <= cap
                verdicts.append(is_valid)
        return list(zip(self._events[start][:counted], self._verdicts[start, number], strict=False))

    def _count(self, start: int, number: int, counted: int, view: str = "") -> dict[tuple[Any, ...], Json]:
        epoch, groups = self._epochs[number], defaultdict(list)
        for event, is_valid in self._judged(start, number, counted):
            fields = epoch["views"][view] if view else ["campaign"]
            groups[tuple(_key(event, field) for field in fields)].append((event, is_valid))
        return {key: self._tally(own, epoch) for key, own in groups.items()}

    @staticmethod
    def _tally(judged: list[tuple[Sold, bool]], epoch: Json) -> Json:
        sums, places = epoch.get("sums") or {}, epoch.get("sum_places", {})
        events = Counter((event.type, is_valid) for event, is_valid in judged)
        tally: Json = {"impressions": events["impression", True], "clicks": events["click", True]}
        tally |= {"invalid_impressions": events["impression", False], "invalid_clicks": events["click", False]}
        for kind in {kind for kind, _ in events} & {ADDED, *sums}:
            own = tally.setdefault("types", {})[kind] = {"count": events[kind, True], "invalid": events[kind, False]}
            if kind in sums:
                valid = (event for event, is_valid in judged if is_valid and event.type == kind)
                values = [_amount(event.fields.get(sums[kind], "null"), places.get(kind, 6)) for event in valid]
                own |= {"sum": _decimal(sum(filter(None, values), Fraction())), "missing": values.count(None)}
        return tally

    def check(self, sighting: Sighting) -> None:
        answer = json.loads(sighting.answer)
        due = max(sighting.sent, milliseconds(answer["as_of"]) - self._record.clock_error)
        for window in answer["windows"]:
            start, is_exact = milliseconds(window["start"]), window["kind"] == "exact"
            what = f"{sighting.reader} of {self._name}, view {sighting.view!r}, got for {clock(start)} {window}"[:1500]
            shown = {(name,): tally for name, tally in window.get("campaigns", {}).items()}
            shown |= {tuple(row["key"]): {k: v for k, v in row.items() if k != "key"} for row in window.get("rows", ())}
            counted = bisect_right(self._positions[start], window["through" if is_exact else "version"])
            if window["closed"] and not is_exact:  # Its version may lie after late events.
                counted = min(counted, sum(map(events_in, shown.values())))
            if window["epoch"] not in self._epochs:
                self._findings.fail("epochs", f"an unknown epoch: {what}")
                continue
            expected = self._recount(start, window["epoch"], counted, sighting.view)
            if shown != expected or any(window.get("other", {}).values()):
                self._findings.fail(CHECK, f"{what}; {counted} records give {str(expected)[:1500]}")
            left_out = self._events[start][counted:]
            if any((each.saved_at or due) < due for each in left_out):
                self._findings.fail("inclusion", f"a saved event is lacking: {what}")
            if sighting.reader == "final" and (not is_exact or any(each.is_durable for each in left_out)):
                self._findings.fail("completion", f"not exact, or lacks records: {what}")
            last = self._last.get(subject := (sighting.reader, sighting.view, start), window)
            if window["version"] < last["version"] or (last["kind"] == "exact" and not is_exact):
                self._findings.fail("versions", f"after version {last['version']}, {what}")
            self._last[subject] = window
            self._findings.seen[f"{window['kind']} windows of {'views' if sighting.view else 'sums'}"] += bool(shown)

    def _due(self, start: int, number: int, position: int) -> dict[str, Fraction]:
        tallies = self._recount(start, number, bisect_right(self._positions[start], position))
        return {campaign: amount for (campaign,), tally in tallies.items() if (amount := round(_cost(tally), 2))}

    def _worth(self, start: int, number: int) -> list[Counter[tuple[str, str]]]:
        """What each of the minute's records adds to spend under that epoch."""
        epoch, judged = self._epochs[number], self._judged(start, number, len(self._events[start]))
        return [_billable({PROFILES[each[0].profile].campaign: self._tally([each], epoch)}) for each in judged]

    def _limits(self, day: int) -> tuple[list[tuple[float, Counter[tuple[str, str]]]], Counter[tuple[str, str]]]:
        """The least that each of the day's records adds under any epoch, last saved first; and the most that all do."""
        least, most = [], Counter[tuple[str, str]]()
        for start in [start for start in self._events if day <= start < day + DAY]:
            worths = (self._worth(start, number) for number in self._epochs)
            for event, *own in zip(self._events[start], *worths, strict=True):
                least.append((event.saved_at or math.inf, functools.reduce(operator.and_, own)))
                most.update(functools.reduce(operator.or_, own))
        return sorted(least, key=operator.itemgetter(0), reverse=True), most

    def check_spend(self, answers: list[Json]) -> None:
        """Spend names no epochs, so a reader's table lies between the extremes of all. In the end it is exact."""
        day, held = 0, dict[str, Json]()
        for answer in answers:
            if not (own := next((each for each in answer["advertisers"] if each["advertiser"] == self._name), None)):
                continue
            if day != (day := milliseconds(f"{own['day']}T00:00:00Z")):
                (waiting, most), least = self._limits(day), Counter[tuple[str, str]]()
            while waiting and waiting[-1][0] < milliseconds(own["as_of"]) - self._record.clock_error:
                least.update(waiting.pop()[1])
            held |= own["campaigns"]
            shown, what = _billable(held), f"the spend of {self._name} as of {own['as_of']}"
            if least - shown or shown - most:
                self._findings.fail(CHECK, f"{what} lacks {least - shown}, and has {shown - most} too much"[:1500])
            for tally in own["campaigns"].values():
                if Fraction(tally["amount"]) != round(_cost(tally), 2):
                    self._findings.fail(CHECK, f"{what} has the wrong amount: {tally}")
            self._findings.seen["spends of sums"] += 1
        if day and not self._record.unfinished:
            due: Counter[tuple[str, str]] = Counter()
            for (reader, view, start), window in self._last.items():
                if reader == "final" and not view and day <= start < day + DAY:
                    counted = bisect_right(self._positions[start], window["through"])
                    due += sum(self._worth(start, window["epoch"])[:counted], Counter())
            if (shown := _billable(held)) != due:
                self._findings.fail(CHECK, f"{self._name}'s last spend lacks {due - shown}, has {shown - due}"[:1500])

    def check_invoices(self) -> None:
        """Each minute is billed what is due at the basis of the last invoice to name it, and in the end at the last."""
        invoices: dict[str, Json] = {}
        for call in self._record.calls:
            is_own = call.status == 200 and "lines" in call.reply and call.reply["advertiser"] == self._name
            if is_own and invoices.setdefault(call.reply["id"], call.reply) != call.reply:
                self._findings.fail("invoices", f"invoice {call.reply['id']} of {self._name} changed")
        closing = self._record.spans[-1][0]
        billed: defaultdict[int, Counter[str]] = defaultdict(Counter)

        def compare(start: int, number: int, position: int, when: str) -> None:
            paid = {campaign: amount for campaign, amount in billed[start].items() if amount}
            if paid != (due := self._due(start, number, position)):
                self._findings.fail(CHECK, f"{when}, {self._name} has paid {paid} for {clock(start)}, and owes {due}")

        in_order = sorted(
            invoices.values(), key=lambda each: (each["issued_at"], milliseconds(each["from"]) == closing)
        )
        for invoice in in_order:
            self._findings.seen["invoices of sums"] += 1
            self._findings.seen["adjustments of sums"] += len(invoice["adjustments"])
            for line in (*invoice["lines"], *invoice["adjustments"]):
                billed[milliseconds(line.get("from", invoice["from"]))][line["campaign"]] += Fraction(line["amount"])
            for pin in invoice["basis"]:
                for start in range(milliseconds(pin["from"]), milliseconds(pin["to"]), MINUTE):
                    compare(start, pin["epoch"], pin["position"], f"with invoice {invoice['id']}")
        for start in (milliseconds(each["from"]) for each in in_order):
            final = self._last["final", "", start]
            compare(start, final["epoch"], final["through"], "in the end")


def check(record: Record, judges: dict[int, Judge], findings: Findings) -> None:
    if (books := record.measured) is None:
        return
    listed = {each["note"]: each for each in record.epochs if each["activated"]}
    for call in record.calls:
        kept = listed.get(call.body["note"]) if call.path == "/v1/epochs" and "sums" in (call.body or ()) else None
        if kept and any(kept.get(name) != call.body[name] for name in ("sums", "views")):
            findings.fail(
                "epochs", f"epoch {kept['epoch']} lacks the sums and views of its order: {str(call.body)[-300:]}"
            )

    def without_repeats(members: list[tuple[str, Any]]) -> Json:
        if len(unique := dict(members)) < len(members):
            findings.fail(CHECK, f"/v1/spend repeats a key: {members}"[:1500])
        return unique

    spends = [json.loads(body, object_pairs_hook=without_repeats) for body in books.spends]
    for number in books.logs:
        advertiser = _Advertiser(record, books, number, judges, findings)
        for sighting in books.sightings:
            if sighting.advertiser == number:
                advertiser.check(sighting)
        advertiser.check_invoices()
        advertiser.check_spend(spends)
    wanted = "provisional windows of views", "exact windows of views", "exact windows of sums", "invoices of sums"
    for name in () if record.unfinished else (*wanted, "spends of sums"):
        if not findings.seen[name]:
            findings.fail("substance", f"no {name}")
