"""Checks of one advertiser's invoices, against the recount and the rates that were set."""

import itertools
from collections import Counter, defaultdict
from decimal import ROUND_HALF_EVEN, Decimal
from typing import Any

from .check_answers import add_up
from .findings import Findings, milliseconds
from .record import MINUTE, NOT_SENT, Record, Window
from .recount import Judge, Minute

Invoice = dict[str, Any]
_UNITS = {"USD": Decimal("0.01"), "JPY": Decimal(1)}


def _period(item: dict[str, Any]) -> tuple[int, int]:
    return milliseconds(item["from"]), milliseconds(item["to"])


def _price(rates: dict[str, Any], campaign: str, name: str) -> Decimal:
    return Decimal(rates["campaigns"].get(campaign, {}).get(name) or rates[name])


def _prices(rates: dict[str, Any]) -> list[Decimal]:
    return [_price(rates, campaign, name) for campaign in ("c1", "c2") for name in ("cpm", "cpc")]


def amount(rates: dict[str, Any], line: dict[str, Any]) -> Decimal:
    cpm, cpc = (_price(rates, line["campaign"], name) for name in ("cpm", "cpc"))
    exact: Decimal = line["impressions"] * cpm / 1000 + line["clicks"] * cpc
    return exact.quantize(_UNITS[rates["currency"]], ROUND_HALF_EVEN)


def _billed(lines: list[dict[str, Any]]) -> dict[tuple[str, str], int]:
    sums: Counter[tuple[str, str]] = Counter()
    for line in lines:
        sums.update({(line["campaign"], kind): line[kind] for kind in ("impressions", "clicks")})
    return {key: count for key, count in sums.items() if count}


def _valid(counts: dict[str, tuple[int, int, int, int]]) -> list[dict[str, Any]]:
    return [{"campaign": name, "impressions": tally[0], "clicks": tally[1]} for name, tally in counts.items()]


class Books:
    def __init__(self, record: Record, advertiser: int, findings: Findings) -> None:
        self._record, self._findings, self._name = record, findings, record.advertisers[advertiser]
        self._invoices: dict[str, Invoice] = {}
        self._first_seen: dict[str, float] = {}
        self._requests = [c for c in record.calls if c.path == "/v1/invoices" and c.body["advertiser"] == self._name]
        for call in record.calls:
            if call.status == 200 and "lines" in call.reply and call.reply["advertiser"] == self._name:
                self._first_seen.setdefault(call.reply["id"], call.done)
                if self._invoices.setdefault(call.reply["id"], call.reply) != call.reply:
                    self._fail(call.reply, "changed")

    def _fail(self, invoice: Invoice, text: str, check: str = "invoices") -> None:
        self._findings.fail(check, f"invoice {invoice['id']} of {self._name} {text}: {str(invoice)[:900]}")

    def _asked(self, invoice: Invoice) -> float:
        return min((c.sent for c in self._requests if (c.body["from"], c.body["to"]) == _period(invoice)), default=0)

    def check(self, minutes: defaultdict[int, Minute], judges: dict[int, Judge], final: list[Window]) -> None:
        self._check_periods()
        for invoice in self._invoices.values():
            self._findings.seen["invoices"] += 1
            self._findings.seen["adjustments"] += len(invoice["adjustments"])
            self._check_lines(invoice, minutes, judges)
            self._check_rates(invoice)
            self._check_money(invoice)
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

    def _check_lines(self, invoice: Invoice, minutes: defaultdict[int, Minute], judges: dict[int, Judge]) -> None:
        expected, asked = [], self._asked(invoice)
        for start in range(*_period(invoice), MINUTE):
            pins = [pin for pin in invoice["basis"] if _period(pin)[0] <= start < _period(pin)[1]]
            if len(pins) != 1 or pins[0]["epoch"] not in judges:
                return self._fail(invoice, "has no single basis for a minute")
            counted = minutes[start].through(pins[0]["position"])
            if minutes[start].first_omission(counted) < asked:
                self._fail(invoice, "lacks a saved event", "invoice recount")
            expected += _valid(minutes[start].counts(judges[pins[0]["epoch"]], counted))
        if _billed(invoice["lines"]) != _billed(expected):
            self._fail(invoice, f"should bill {_billed(expected)}", "invoice recount")
        return None

    def _check_rates(self, invoice: Invoice) -> None:
        """They are the last that were set before the request, or any whose call was in doubt or came meanwhile."""
        path, asked = f"/v1/advertisers/{self._name}/rates", self._asked(invoice)
        puts = [c for c in self._record.calls if c.path == path and c.sent < self._first_seen[invoice["id"]]]
        possible = [call for call in puts if call.status == 200 and call.done < asked][-1:]
        possible += [call for call in puts if call.status not in (200, NOT_SENT) or call.done >= asked]
        if all(_prices(call.body) != _prices(invoice["rates"]) for call in possible):
            self._fail(invoice, "pins rates that were not in force", "money")

    def _check_money(self, invoice: Invoice) -> None:
        priced = [(line, invoice) for line in invoice["lines"]]
        priced += [(line, self._invoices.get(line["invoice"], {})) for line in invoice["adjustments"]]
        for line, source in priced:
            if not source or Decimal(line["amount"]) != amount(source["rates"], line):
                self._fail(invoice, f"misprices {line}", "money")
        if Decimal(invoice["total"]) != sum(Decimal(line["amount"]) for line, _ in priced):
            self._fail(invoice, "has a wrong total", "money")

    def _check_settled(self, final: list[Window]) -> None:
        if all(_period(each)[0] != self._record.spans[-1][0] for each in self._invoices.values()):
            self._findings.fail("completion", f"{self._name} got no last invoice: {self._requests[-1].reply}")
            return
        adjustments = [line for invoice in self._invoices.values() for line in invoice["adjustments"]]
        for key, invoice in self._invoices.items():
            start, end = _period(invoice)
            billed = _billed(invoice["lines"] + [line for line in adjustments if line["invoice"] == key])
            exact = _billed(_valid(add_up(window for window in final if start <= window.start < end)))
            if billed != exact:
                self._fail(invoice, f"is billed {billed} in all, but counts {exact}", "adjustments")
