"""Checks of one advertiser's invoices, against the recount and the rates that were set."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import ROUND_HALF_EVEN, Decimal
from typing import Any

from .check_answers import add_up
from .check_budgets import billed_by_minute, budgets_in, cap_problems, credit_problems
from .events import CAMPAIGNS, PROFILES
from .findings import Findings, milliseconds
from .prices import Prices
from .record import MINUTE, NOT_SENT, VALID, Call, Evidence, Log, Record, Window, clock
from .recount import Judge, Minute

Invoice = dict[str, Any]
UNITS = {"USD": Decimal("0.01"), "JPY": Decimal(1)}
_CAUSES = {"amendment", "epoch", "rates"}


def _period(item: dict[str, Any]) -> tuple[int, int]:
    return milliseconds(item["from"]), milliseconds(item["to"])


def _covers(item: dict[str, Any], minute: int) -> bool:
    return (not item["from"] or milliseconds(item["from"]) <= minute) and (
        not item["to"] or minute < milliseconds(item["to"])
    )


def _pins(invoice: Invoice, minute: int) -> list[dict[str, Any]]:
    return [pin for pin in invoice["basis"] if _covers(pin, minute)]


def price_of(rates: dict[str, Any], campaign: str, name: str) -> Decimal:
    return Decimal(rates["campaigns"].get(campaign, {}).get(name) or rates[name])


def _prices(rates: dict[str, Any]) -> list[Decimal]:
    return [price_of(rates, campaign, name) for campaign in ("c1", "c2") for name in ("cpm", "cpc")]


def bill(minutes: list[list[dict[str, Any]]], rates: tuple[dict[str, Any], ...]) -> set[tuple[Any, ...]]:
    """The lines for each minute's counts at that minute's rates: one for each campaign and price."""
    impressions: Counter[tuple[str, Decimal, Decimal]] = Counter()
    clicks = impressions.copy()
    for counts, own in zip(minutes, rates, strict=True):
        for each in counts:
            key = each["campaign"], price_of(own, each["campaign"], "cpm"), price_of(own, each["campaign"], "cpc")
            impressions[key] += each["impressions"]
            clicks[key] += each["clicks"]
    unit = UNITS[rates[0]["currency"]]
    exact = {key: impressions[key] * key[1] / 1000 + clicks[key] * key[2] for key in impressions + clicks}
    return {(*key, impressions[key], clicks[key], exact[key].quantize(unit, ROUND_HALF_EVEN)) for key in exact}


def _priced(line: dict[str, Any]) -> tuple[Any, ...]:
    prices = Decimal(line.get("cpm", -1)), Decimal(line.get("cpc", -1))
    return line["campaign"], *prices, line["impressions"], line["clicks"], Decimal(line["amount"])


def _paid(lines: list[dict[str, Any]]) -> Decimal:
    return sum((Decimal(line["amount"]) for line in lines), Decimal())


def _billed(lines: list[dict[str, Any]]) -> dict[tuple[str, str], int]:
    sums: Counter[tuple[str, str]] = Counter()
    for line in lines:
        sums.update({(line["campaign"], kind): line[kind] for kind in ("impressions", "clicks")})
    return {key: count for key, count in sums.items() if count}


def _same_item(first: dict[str, Any], second: dict[str, Any]) -> bool:
    return (first["invoice"], first["campaign"]) == (second["invoice"], second["campaign"])


def _valid(counts: dict[str, tuple[int, int, int, int]]) -> list[dict[str, Any]]:
    return [{"campaign": name, "impressions": tally[0], "clicks": tally[1]} for name, tally in counts.items()]


class Books:
    def __init__(self, record: Record, advertiser: int, findings: Findings) -> None:
        self._record, self._findings, self._name = record, findings, record.advertisers[advertiser]
        self._invoices: dict[str, Invoice] = {}
        self._first_seen: dict[str, float] = {}
        self._prices = Prices(record, self._name)
        requests = [c for c in record.calls if c.path == "/v1/invoices" and c.body["advertiser"] == self._name]
        self._requests = [call for call in requests if not call.body.get("dry_run")]
        self._dry_runs = [call for call in requests if call.status == 200 and call.reply.get("dry_run")]
        for call in record.calls:
            if call.status != 200 or "lines" not in call.reply or call in self._dry_runs:
                continue
            if call.reply["advertiser"] == self._name:
                self._first_seen.setdefault(call.reply["id"], call.done)
                if self._invoices.setdefault(call.reply["id"], call.reply) != call.reply:
                    self._fail(call.reply, "changed")

    def check_evidence(self, log: Log, minutes: defaultdict[int, Minute], judges: dict[int, Judge]) -> None:
        for evidence in self._record.evidence:
            if (invoice := self._invoices.get(evidence.invoice)) is None:
                continue
            self._findings.seen["files of evidence"] += 1
            self._findings.seen["credited records"] += evidence.billed.count(-1)
            later = [each for each in self._invoices.values() if self._first_seen[each["id"]] < evidence.done]
            outdated = any(line["invoice"] == invoice["id"] for each in later for line in each["adjustments"])
            self._findings.seen["files of evidence for a period since adjusted"] += outdated
            if problem := self._evidence_problem(evidence, invoice, log, minutes, judges):
                self._fail(invoice, f"has evidence, at {clock(evidence.done)}, that {problem}", "evidence")

    def _evidence_problem(
        self, evidence: Evidence, invoice: Invoice, log: Log, minutes: dict[int, Minute], judges: dict[int, Judge]
    ) -> str | None:
        events, due = self._record.events, {invoice["id"]: invoice["lines"]}
        wanted = [(invoice["id"], _period(invoice), CAMPAIGNS)]
        for line in invoice["adjustments"]:
            due.setdefault(line["invoice"], []).append(line)
            wanted.append((line["invoice"], _period(self._invoices.get(line["invoice"], invoice)), [line["campaign"]]))
        pins = {
            (start, campaign): (key, pin["epoch"], pin["position"])
            for key, period, campaigns in wanted
            for start in range(*period, MINUTE)
            for pin in _pins(invoice, start)
            for campaign in campaigns
        }
        expected = set()
        for position, serial in zip(log.positions, log.serials, strict=True):
            start = events.time[serial] // MINUTE * MINUTE
            key, epoch, last = pins.get((start, PROFILES[events.profile[serial]].campaign), ("", 0, -1))
            if position <= last:
                expected.add((key, position, serial, epoch, minutes[start].verdict_at(position, judges[epoch])))
        keys = [evidence.invoices[each] for each in evidence.periods]
        rows = list(zip(keys, evidence.positions, evidence.serials, evidence.epochs, evidence.verdicts, strict=True))
        if len(rows) != len(expected) or expected != set(rows):
            lacking, extra = sorted(expected.difference(rows)), sorted(set(rows) - expected)
            return f"has {len(rows)} records for {len(expected)}; it lacks {lacking[:3]} and adds {extra[:3]}"
        sums: defaultdict[str, Counter[tuple[str, str]]] = defaultdict(Counter)
        for (key, position, serial, _, verdict), was, billed in zip(
            rows, evidence.was_valid, evidence.billed, strict=True
        ):
            if billed != (verdict == VALID) - was:
                return f"bills the record at {position} {billed} times"
            profile = PROFILES[events.profile[serial]]
            sums[key][profile.campaign, f"{profile.type}s"] += billed
        for key, lines in due.items():
            if {kind: count for kind, count in sums[key].items() if count} != _billed(lines):
                return f"adds up to {sums[key]} for {key}"
        return None

    def _fail(self, invoice: Invoice, text: str, check: str = "invoices") -> None:
        self._findings.fail(check, f"invoice {invoice['id']} of {self._name} {text}: {str(invoice)[:900]}")

    def _asked(self, invoice: Invoice) -> float:
        """When the first request was sent that may have issued it."""
        own = [c for c in self._requests if (c.body["from"], c.body["to"]) == _period(invoice)]
        return min((call.sent for call in own if call.status not in (NOT_SENT, 409)), default=math.inf)

    def _turn(self, invoice: Invoice) -> tuple[int, float]:
        """The order of issue. Two invoices share a position if no event came between them."""
        return invoice["basis"][0]["position"], self._first_seen[invoice["id"]]

    def _made(self, invoice: Invoice) -> tuple[float, float]:
        """The times between which it was drawn up."""
        dry_run: Call | None = next((call for call in self._dry_runs if call.reply is invoice), None)
        return (dry_run.sent, dry_run.done) if dry_run else (self._asked(invoice), self._first_seen[invoice["id"]])

    def check(self, minutes: defaultdict[int, Minute], judges: dict[int, Judge], final: list[Window]) -> None:
        self._check_periods()
        for invoice in self._invoices.values():
            self._findings.seen["invoices"] += 1
            self._findings.seen["adjustments"] += len(invoice["adjustments"])
            if self._asked(invoice) > self._first_seen[invoice["id"]]:
                self._fail(invoice, "was issued before anyone asked for more than a dry run", "dry runs")
            self._check_lines(invoice, minutes, judges)
            self._check_rates(invoice)
            self._check_money(invoice, minutes, judges)
        for call in self._dry_runs:
            self._findings.seen["dry runs"] += 1
            self._check_lines(call.reply, minutes, judges)
            self._check_rates(call.reply)
        self._check_history()
        if self._requests and not self._record.unfinished:
            self._check_settled(final)

    def _check_periods(self) -> None:
        for first, second in itertools.pairwise(sorted(self._invoices.values(), key=_period)):
            if _period(first)[1] > _period(second)[0]:
                self._fail(second, f"overlaps {first['id']}")
        issued = {_period(invoice): invoice for invoice in self._invoices.values()}
        for call in self._requests:
            period = call.body["from"], call.body["to"]
            if call.status == 200 and period != _period(call.reply):
                self._fail(call.reply, f"answers a request for {period}")
            if (
                call.status == 200
                and call.done + self._record.clock_error < period[1] + self._record.settings.lateness_ms
            ):
                self._fail(call.reply, "covers an open window")
            if call.status == 409 and period in issued and self._first_seen[issued[period]["id"]] < call.sent:
                self._fail(issued[period], "was refused when asked for again")
        for call in self._record.calls:
            if call.status == 200 and call.path == f"/v1/invoices?advertiser={self._name}":
                listed = {each["id"] for each in call.reply["invoices"]}
                for key in self._invoices.keys() - listed:
                    self._fail(self._invoices[key], "is no longer listed")
            verified = call.status == 200 and call.path.endswith("/verify") and call.reply["id"] in self._invoices
            if verified and not call.reply["ok"]:
                self._fail(self._invoices[call.reply["id"]], f"fails the cluster's own check, {call.reply}")

    def _recount(
        self, invoice: Invoice, period: tuple[int, int], minutes: defaultdict[int, Minute], judges: dict[int, Judge]
    ) -> Iterator[list[dict[str, Any]]]:
        """Each minute's valid counts at the invoice's basis."""
        for start in range(*period, MINUTE):
            pins = _pins(invoice, start)
            if len(pins) != 1 or pins[0]["epoch"] not in judges:
                self._fail(invoice, "has no single basis for a minute")
                yield []
                continue
            counted = minutes[start].through(pins[0]["position"])
            if minutes[start].first_omission(counted) < self._made(invoice)[0]:
                self._fail(invoice, "lacks a saved event", "invoice recount")
            yield _valid(minutes[start].counts(judges[pins[0]["epoch"]], counted))

    def _check_lines(self, invoice: Invoice, minutes: defaultdict[int, Minute], judges: dict[int, Judge]) -> None:
        counts = list(self._recount(invoice, _period(invoice), minutes, judges))
        if _billed(invoice["lines"]) != (expected := _billed([line for minute in counts for line in minute])):
            self._fail(invoice, f"should bill {expected}", "invoice recount")
        if sorted(map(_priced, invoice["lines"])) not in map(sorted, self._bills(invoice, _period(invoice), counts)):
            self._fail(invoice, "misprices its lines", "money")

    def _bills(
        self, invoice: Invoice, period: tuple[int, int], counts: list[list[dict[str, Any]]]
    ) -> list[set[tuple[Any, ...]]]:
        """One for each choice among the rates that the period's minutes may have had when `invoice` was drawn up."""
        choices = [self._prices.of(minute, *self._made(invoice)) for minute in range(*period, MINUTE)]
        self._findings.seen["pricings"] += 1
        self._findings.seen["pricings with rates in doubt"] += max(map(len, choices)) > 1
        return [bill(counts, rates) for rates in itertools.product(*choices)]

    def _check_rates(self, invoice: Invoice) -> None:
        last = self._prices.of(_period(invoice)[1] - MINUTE, *self._made(invoice))
        if _prices(invoice["rates"]) not in map(_prices, last):
            self._fail(invoice, "pins rates that were not in force", "money")

    def _check_history(self) -> None:
        for call in self._record.calls:
            if call.status == 200 and call.path == f"/v1/advertisers/{self._name}/rates/history":
                for minute in (minute for span in self._record.spans for minute in range(*span, MINUTE)):
                    shown = [_prices(each["rates"]) for each in call.reply["history"] if _covers(each, minute)]
                    if shown not in ([_prices(each)] for each in self._prices.of(minute, call.sent, call.done)):
                        self._findings.fail("rates", f"the history of {self._name} has {shown} for {clock(minute)}")

    def _check_money(self, invoice: Invoice, minutes: defaultdict[int, Minute], judges: dict[int, Judge]) -> None:
        """An adjustment is its period's new amount, less all that was billed for the period before."""
        earlier = [other for other in self._invoices.values() if self._turn(other) < self._turn(invoice)]
        for line in invoice["adjustments"]:
            if (source := self._invoices.get(line["invoice"])) is None:
                self._fail(invoice, f"adjusts an unknown invoice with {line}", "money")
                continue
            billed = source["lines"] + [
                e for other in earlier for e in other["adjustments"] if e["invoice"] == source["id"]
            ]
            before = _paid([each for each in billed if each["campaign"] == line["campaign"]])
            counts = list(self._recount(invoice, _period(source), minutes, judges))
            bills = self._bills(invoice, _period(source), counts)
            own = [sorted(each for each in lines if each[0] == line["campaign"]) for lines in bills]
            due = [(lines, sum(each[-1] for each in lines) - before) for lines in own]
            if (sorted(map(_priced, line.get("lines", []))), Decimal(line["amount"])) not in due:
                self._fail(invoice, f"misprices {line}", "money")
            billers = [other for other in earlier if any(_same_item(line, each) for each in other["adjustments"])]
            last = max([source, *billers], key=self._turn)
            self._check_causes(invoice, line, last, _period(source), minutes)
        capped = invoice["lines"] + invoice["adjustments"] + invoice.get("overdelivery", [])
        self._findings.seen["entries of overdelivery"] += len(invoice.get("overdelivery", []))
        self._findings.seen["credits"] += len(invoice.get("credits", []))
        if Decimal(invoice["total"]) != _paid(capped) - _paid(invoice.get("credits", [])):
            self._fail(invoice, "has a wrong total", "money")

    def _check_causes(
        self,
        invoice: Invoice,
        line: dict[str, Any],
        last: Invoice,
        period: tuple[int, int],
        minutes: defaultdict[int, Minute],
    ) -> None:
        """Each cause must have happened since `last` billed the campaign, and together they must explain the change."""
        causes, possible = set(line.get("causes", [])), set()
        for start in range(*period, MINUTE):
            for old, new in zip(_pins(last, start), _pins(invoice, start), strict=False):
                if minutes[start].through(old["position"]) < minutes[start].through(new["position"]):
                    possible.add("amendment")
                if old["epoch"] != new["epoch"]:
                    possible.add("epoch")
            if len(self._prices.of(start, self._made(last)[0], self._made(invoice)[1])) > 1:
                possible.add("rates")
        fell, changed = min(line["impressions"], line["clicks"]) < 0, line["impressions"] or line["clicks"]
        if not causes or causes - possible or (fell and "epoch" not in causes) or (changed and causes == {"rates"}):
            self._fail(invoice, f"gives wrong causes, of {sorted(possible)}, for {line}", "adjustment causes")
        self._findings.seen.update(f"adjustments by {cause}" for cause in sorted(causes & _CAUSES))

    def _check_budgets(self, closing: Invoice, final: list[Window]) -> None:
        """Uninvoiced minutes use budgets too. The last history of the rates, which is checked, gives their prices."""
        path = f"/v1/advertisers/{self._name}/rates"
        budgets = next((budgets_in(call.body) for call in self._record.calls if call.path == path), {})
        if not budgets:
            for invoice in (each for each in self._invoices.values() if each.get("overdelivery")):
                self._fail(invoice, "has overdelivery without a budget", "budgets")
            return
        read = [call for call in self._record.calls if call.status == 200 and call.path == f"{path}/history"]
        in_doubt = (len(self._prices.of(w.start, self._made(closing)[0], math.inf)) > 1 for w in final)
        if not read or any(in_doubt):
            self._findings.seen["budgets with rates in doubt"] += 1
            return
        costs: dict[int, Counter[str]] = defaultdict(Counter)
        for window in final:
            (rates,) = (each["rates"] for each in read[-1].reply["history"] if _covers(each, window.start))
            if budgets_in(rates) != budgets:
                self._findings.fail("budgets", f"{self._name} has the budgets {budgets_in(rates)}, not {budgets}")
            for each in _valid(add_up([window])):
                cpm, cpc = (price_of(rates, each["campaign"], name) for name in ("cpm", "cpc"))
                costs[window.start][each["campaign"]] += each["impressions"] * cpm / 1000 + each["clicks"] * cpc
        self._findings.seen["settled budgets"] += len(budgets)
        billed = billed_by_minute(costs, budgets)
        for problem in cap_problems(self._invoices.values(), budgets, billed, UNITS[closing["currency"]]):
            self._findings.fail("budgets", f"{self._name}, {problem}")

    def _check_settled(self, final: list[Window]) -> None:
        closing = [each for each in self._invoices.values() if _period(each)[0] == self._record.spans[-1][0]]
        if not closing:
            self._findings.fail("completion", f"{self._name} got no last invoice: {self._requests[-1].reply}")
            return
        for problem in credit_problems(self._record, self._name, self._invoices.values(), self._asked(closing[0])):
            self._findings.fail("credits", f"{self._name}: {problem}")
        self._check_budgets(closing[0], final)
        adjustments = [line for invoice in self._invoices.values() for line in invoice["adjustments"]]
        for key, invoice in self._invoices.items():
            start, end = _period(invoice)
            billed = _billed(invoice["lines"] + [line for line in adjustments if line["invoice"] == key])
            exact = _billed(_valid(add_up(window for window in final if start <= window.start < end)))
            if billed != exact:
                self._fail(invoice, f"is billed {billed} in all, but counts {exact}", "adjustments")
            counts = [_valid(add_up(w for w in final if w.start == minute)) for minute in range(start, end, MINUTE)]
            due = [sum(each[-1] for each in lines) for lines in self._bills(closing[0], (start, end), counts)]
            paid = _paid(invoice["lines"] + [line for line in adjustments if line["invoice"] == key])
            if paid not in due:
                self._fail(invoice, f"is billed {paid} in all, but its dated prices give {due}", "adjustments")
