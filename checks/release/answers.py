"""Compares every answer about one advertiser with the model."""

import bisect
import json
from collections import Counter, defaultdict
from fractions import Fraction
from functools import partial

import numpy as np

from .browsers import AGENT
from .lab import CLIENTS
from .model import INVALID, NEVER, VALID, Events, cents, figures, ms, table, unsummed_as_missing
from .record import CAMPAIGNS, MINUTE, SLOTS, TYPES

LATE_WRITE_MS = 30_000  # Longer than any pause or cut.
SWITCH_MS = 3000  # A stream may show a replay's switch later than a poll does.


class Verdicts:
    def __init__(self):
        self.checked, self.failed, self.examples = Counter(), Counter(), defaultdict(list)

    def __call__(self, promise, holds, entry, *details):
        self.checked[promise] += 1
        if not holds:
            self.failed[promise] += 1
            if self.failed[promise] <= 3:
                about = {key: str(value)[:160] for key, value in entry.items()}
                self.examples[promise].append(" ".join(f"{about} {details}".split()))


def answers(entries, advertiser):
    for entry in entries:
        if entry["status"] == 200 and entry.get("advertiser", advertiser) == advertiser:
            yield entry, json.loads(entry["text"])


class Advertiser:
    def __init__(self, name, record, epochs, sent, saved):
        self.name, self.record, self.epochs, self.check = name, record, epochs, Verdicts()
        self.sent, self.saved = (
            defaultdict(Events, {minute: Events(rows) for (owner, minute), rows in fate.items() if owner == name})
            for fate in (sent, saved)
        )
        self.minutes, self.logged = sorted(self.sent), None
        self.contents, self.closed, self.final, self.exact = {}, {}, {}, []
        self.rates, self.budgets = (
            [entry for entry in record[kind] if entry["advertiser"] == name] for kind in ("rates", "budget")
        )

    def judge(self):
        self.raw_log()
        live = self.polls, self.wide, self.streams, self.feed, self.spend, self.states
        for part in *live, self.totals, self.invoices:
            part()
        return self.check

    def count(self, events, minute, epoch, until=NEVER, view=False):
        return events[minute].count(self.epochs.given[epoch]["order"], view, until)

    def raw_log(self):
        """The log holds each event once, as it was first sent, and otherwise only duplicates."""
        for entry in self.record["log"]:
            if entry["advertiser"] != self.name or entry["status"] != 200:
                continue
            sent = {(event["type"], event["id"]): event for minute in self.sent.values() for event in minute.events}
            rows, seen = defaultdict(list), set()
            for line in map(json.loads, entry["text"].splitlines()):
                event, verdict = line["event"], line["verdict"]
                if event["id"].startswith("browser"):
                    added = [event.pop(name, None) for name in ("seen", "ip", "user_agent")]
                    self.check("the collector adds what it saw", added[0] and added[1:] == [CLIENTS, AGENT], line)
                key, minute = (event["type"], event["id"]), event["time"] // MINUTE * MINUTE
                self.check("P1 a resend is a duplicate", (key in seen) == (verdict == "duplicate"), line)
                if key not in seen:
                    self.check("P1 the log has only what was sent and not refused", event == sent.get(key), line)
                    rows[minute].append((line["position"], 1, event))
                seen.add(key)
            for key, event in sent.items():
                self.check("P1 the log has every acknowledged event", key in seen, event)
            self.logged = defaultdict(Events, {minute: Events(found) for minute, found in rows.items()})
            for minute, logged in self.logged.items():
                self.sent[minute].in_log_order = self.saved[minute].in_log_order = logged.events

    def window(self, entry, window):
        """What holds for any window, whoever got it and when."""
        minute, view, epoch = ms(window["start"]), "rows" in window, window["epoch"]
        window |= {"minute": minute, "view": view, "table": (got := table(window))}
        label = [window.get(key) for key in ("start", "version", "epoch", "kind", "closed")]
        self.check("a window has an epoch that was ordered", epoch in self.epochs.given, entry, label)
        if epoch not in self.epochs.given:
            return window
        most = self.count(self.sent, minute, epoch, entry["t1"] + 1, view)
        self.check("P1 nothing counts twice or unsent", (got <= most).all(), entry, label, got - most)
        first = self.contents.setdefault((minute, view, window["version"]), (label, got))
        self.check("P2 a version has one content", first[0] == label and (first[1] == got).all(), entry, label, first)
        if window["closed"] and window.get("cause", "close") == "close":
            first = self.closed.setdefault((minute, view), (label, got))
            self.check("P6 closed counts are the first exact ones", (first[1] == got).all(), entry, label, first[0])
        if window["kind"] == "exact" and self.logged:
            want = self.count(self.logged, minute, epoch, window["through"] + 1, view)
            self.check("P3 exact equals a recount", (got == want).all(), entry, label, got - want)
        return window

    def includes(self, promise, entry, window, since, lag=0):
        minute, epoch, got = window["minute"], window["epoch"], window["table"]
        label = window["start"], window["version"], epoch, since
        possible = self.epochs.possible(minute, since - lag, entry["t1"])
        self.check("an active epoch governs its minutes, and no others", epoch in possible, entry, label, possible)
        if epoch in self.epochs.given:
            least = self.count(self.saved, minute, epoch, since, window["view"])
            self.check(promise, (got >= least).all(), entry, label, got - least)

    def advance(self, entry, held, window):
        before = held.get((window["minute"], window["view"]), window)
        forward = window["version"] >= before["version"] and (before["kind"] != "exact" or window["kind"] == "exact")
        self.check("P2 a reader's windows only move forward", forward, entry, window["start"], before["version"])
        held[window["minute"], window["view"]] = window

    def whole_replays(self, entry, windows):
        for epoch, order in self.epochs.given.items():
            if order["t0"] <= entry["t1"] <= order["t1"] + MINUTE:
                replayed = range(order["order"].get("replay_from", NEVER), order["t0"] - 3 * MINUTE)
                switched = {window["epoch"] >= epoch for window in windows if window["minute"] in replayed}
                self.check("nobody sees half a replay", len(switched) < 2, entry, epoch)

    def polls(self):
        held, newest = defaultdict(dict), defaultdict(lambda: [(0, 0)])
        for entry, answer in answers(self.record["poll"], self.name):
            as_of, plain = ms(answer["as_of"]), "after=" not in entry["path"]
            self.check("P4 an old answer is marked stale", answer["stale"] or entry["t0"] - as_of <= 3000, entry)
            self.exact.append((entry["t1"], ms(answer["exact_until"])))
            for window in answer["windows"]:
                self.advance(entry, held[entry["client"]], self.window(entry, window))
                self.includes("P4 a poll has all that was saved before as_of", entry, window, as_of)
                seen = newest[window["minute"], window["view"]]
                if plain:
                    self.includes("P5 an event is counted before it is acknowledged", entry, window, entry["t0"])
                    known = seen[bisect.bisect(seen, (entry["t0"], 0)) - 1][1]
                    self.check("P2 a plain read is the newest", window["version"] >= known, entry, window["start"])
                seen.append((entry["t1"], max(seen[-1][1], window["version"])))
            self.whole_replays(entry, answer["windows"])
        self.final = held["final"]

    def wide(self):
        for entry, answer in answers(self.record["wide"], self.name):
            window = answer["windows"][0]
            self.check("a window has an epoch that was ordered", window["epoch"] in self.epochs.given, entry)
            if window["epoch"] not in self.epochs.given:
                continue
            limits = [(self.saved, entry["t0"]), (self.sent, entry["t1"] + 1)]
            if window["kind"] == "exact" and self.logged:
                limits = [(self.logged, window["through"] + 1)] * 2
            least, most = (self.count(events, ms(window["start"]), window["epoch"], t, "wide") for events, t in limits)
            got, other = np.zeros((SLOTS, len(TYPES), 4), object), np.array(figures(window["other"]), object)
            for row in window["rows"]:
                got[int(row["key"][0])] += figures(row)
            keys = [np.count_nonzero(each.sum((1, 2))) for each in (got, most)]
            if window.get("overflow"):
                right, least, got, most = keys[1] > 10_000 and not keys[0], least.sum(0), other, most.sum(0)
            else:
                right = keys[0] <= 10_000 and not other.any()
            right = right and ((least <= got) & (got <= most)).all()
            self.check(f"a view of many keys is right (overflow: {'overflow' in window})", right, entry, keys)

    def streams(self):
        readers = defaultdict(dict)
        for entry, answer in answers(self.record["stream"], self.name):
            held, as_of = readers[entry["client"]], ms(answer["as_of"])
            marked = answer["stale"] or (answer["age_ms"] is not None and answer["age_ms"] <= 3000)
            self.check("P4 an old answer is marked stale", marked, entry)
            for window in answer["windows"]:
                if window.get("delta"):
                    window["campaigns"] = held[ms(window["start"]), False]["campaigns"] | window["campaigns"]
                self.advance(entry, held, self.window(entry, window))
            for window in held.values():
                self.includes("P4 a stream has all that was saved before as_of", entry, window, as_of, SWITCH_MS)
            absent = [minute for minute in self.minutes if (minute, "view=" in entry["path"]) not in held]
            self.lacks("P4 a stream has all that was saved before as_of", entry, absent, as_of)
            self.whole_replays(entry, held.values())

    def lacks(self, promise, entry, minutes, since):
        for minute in minutes:
            self.check(promise, not self.saved[minute].stamps.searchsorted(since), entry, minute)

    def feed(self):
        held = {}
        for entry in (entry for entry in self.record["feed"] if entry["status"] == 200):
            *windows, end = map(json.loads, entry["text"].splitlines())
            for window in (self.window(entry, each) for each in windows if each["advertiser"] == self.name):
                self.check("the feed has only exact windows", window["kind"] == "exact", entry)
                if window["version"] >= held.get(window["minute"], window)["version"]:
                    held[window["minute"]] = window
            if not end["more"] and not end.get("unavailable"):
                for window in held.values():
                    self.includes("the feed skips no change", entry, window, entry["t0"])
                exact = max((until for time, until in self.exact if time < entry["t0"]), default=0)
                absent = [minute for minute in self.minutes if minute < exact and minute not in held]
                self.lacks("the feed skips no change", entry, absent, entry["t0"])

    def rates_of(self, minute, known):
        """The rates of a minute, after the first `known` changes."""
        dated = [entry["rates"] for entry in self.rates[:known] if entry["rates"].get("from", 0) <= minute]
        return max(reversed(dated), key=lambda rates: rates.get("from", 0))

    def spend_between(self, since, until):
        """Spend names no epochs or rates, so each minute is bounded by all that it may have had."""
        set_before = sum(change["t1"] < since for change in self.rates)
        changes = range(set_before, sum(change["t0"] < until for change in self.rates) + 1)
        counts, amounts = np.zeros((2, 3, 3, 4), object), np.zeros((2, 3), object)
        for minute in self.minutes:
            epochs, rates = self.epochs.possible(minute, since, until), [self.rates_of(minute, n) for n in changes]
            for side, (pick, events, time) in enumerate([(np.min, self.saved, since), (np.max, self.sent, until)]):
                tables = [self.count(events, minute, epoch, time) for epoch in epochs]
                summed = [self.epochs.given[epoch]["order"].get("sums", {}) for epoch in epochs]
                counts[side] += pick(list(map(unsummed_as_missing, tables, summed)), 0)
                amounts[side] += pick([list(map(partial(cents, r), CAMPAIGNS, t)) for t in tables for r in rates], 0)
        counts[..., INVALID] = 0
        return counts, amounts

    def spend(self):
        held = {}
        for entry, answer in answers(self.record["spend"], self.name):
            own = next((each for each in answer["advertisers"] if each["advertiser"] == self.name), {})
            held = (held if "after=" in entry["path"] else {}) | own.get("campaigns", {})
            since, until = ms(own.get("as_of", answer["as_of"])), entry["t1"] + 1
            is_priced = any(change["t1"] < since for change in self.rates)
            if not is_priced or (not own and (answer["unavailable_partitions"] or answer["unknown"])):
                continue
            counts, amounts = self.spend_between(since, until)
            got = table({"campaigns": held})
            for i, campaign in enumerate(CAMPAIGNS):
                types = held.get(campaign, {}).get("types", {})
                got[i] = unsummed_as_missing(got[i], [kind for kind in types if "sum" in types[kind]])
            self.check(
                "spend has the right counts", ((counts[0] <= got) & (got <= counts[1])).all(), entry, got - counts
            )
            for i, campaign in enumerate(CAMPAIGNS):
                amount = Fraction(held.get(campaign, {}).get("amount", 0)) * 100
                least, most = map(round, amounts[:, i])
                self.check("spend has the right amounts", least <= amount <= most, entry, least, amount, most)

    def states(self):
        """The budget has one limit for the whole run at any time, so it is spent once the cost has reached that."""
        streams = defaultdict(dict)
        for entry, answer in answers(self.record["states"], self.name):
            held, since, until = streams[entry["t0"]], ms(answer["as_of"]), entry["t1"] + 1
            held |= {each["campaign"]: each["state"] for each in answer["states"] if each["advertiser"] == self.name}
            set_before, begun = (sum(each[t] < at for each in self.budgets) for t, at in (("t1", since), ("t0", until)))
            if not begun:
                self.check("only a budget is ever spent", "spent" not in held.values(), entry)
            elif set_before and "unknown" not in held.values():
                limits = [Fraction(each["limit"]) * 100 for each in self.budgets[set_before - 1 : begun]]
                least, most = self.spend_between(since, until)[1][:, 0]
                state = held.get(CAMPAIGNS[0], "open")
                right = most >= min(limits) if state == "spent" else least < max(limits)
                self.check(f"a budget is {state} only when it should be", right, entry, least, most, limits)

    def totals(self):
        for entry, answer in answers(self.record["total"], self.name):
            view = "view=" in entry["path"]
            windows = [window for window in self.final.values() if window["view"] == view]
            for window in windows:
                wrong = window["table"] - self.count(self.sent, window["minute"], window["epoch"], view=view)
                self.check("P1 in the end each event counts once", not wrong.any(), entry, window["start"], wrong)
            wrong = table(answer["windows"][0]) - sum(window["table"] for window in windows)
            self.check("a roll-up is the sum of its minutes", not wrong[..., :3].any(), entry, wrong)

    def billed(self, period, known, counts_of):
        """A period's cents and valid events for each campaign. Each price has a line, which is rounded once."""
        lines = {}
        for minute in range(*period, MINUTE):
            rates = self.rates_of(minute, known)
            lines.setdefault(id(rates), [rates, 0])[1] += counts_of(minute)
        out = np.zeros((len(CAMPAIGNS), 1 + len(TYPES)), object)
        for rates, counts in lines.values():
            for i, campaign in enumerate(CAMPAIGNS):
                out[i] += [round(cents(rates, campaign, counts[i])), *counts[i, :, VALID]]
        return out

    def invoices(self):
        issued, books = {}, defaultdict(lambda: np.zeros((len(CAMPAIGNS), 1 + len(TYPES)), object))
        paid = []
        for entry, invoice in answers(self.record["invoice"], self.name):
            period = ms(invoice["from"]), ms(invoice["to"])
            if period in issued:
                self.check("an invoice never changes", invoice == issued[period], entry, invoice, issued[period])
                continue
            issued[period], lines = invoice, invoice["lines"] + invoice["adjustments"]
            # A request that got 503 or no answer may have issued it, even some seconds afterwards.
            issued_at, asked = ms(invoice["issued_at"]), self.record["invoice"]
            asked = [each for each in asked if each["advertiser"] == self.name and each["status"] in (0, 200, 503)]
            in_time = any(each["t0"] - 1000 <= issued_at <= each["t1"] + LATE_WRITE_MS for each in asked)
            self.check("an invoice is issued only on request", in_time, entry)
            entries = lines + invoice.get("overdelivery", [])
            total = sum(Fraction(line["amount"]) for line in entries)
            paid += [Fraction(line["amount"]) * 100 for line in entries if line["campaign"] == CAMPAIGNS[0]]
            self.check("an invoice adds up", total == Fraction(invoice["total"]), entry)
            for line in lines:
                span = (ms(line["from"]), ms(line["to"])) if "invoice" in line else period
                valid = [typed[VALID] for typed in figures(line)]
                books[span][CAMPAIGNS.index(line["campaign"])] += [int(Fraction(line["amount"]) * 100), *valid]
            if self.logged:
                pinned = {
                    minute: self.count(self.logged, minute, part["epoch"], part["position"] + 1)
                    for part in invoice["basis"]
                    for minute in range(ms(part["from"]), ms(part["to"]), MINUTE)
                }
                known = sum(change["t0"] <= issued_at for change in self.rates)
                for span in (span for span in issued if span[0] in pinned):
                    wrong = books[span] - self.billed(span, known, pinned.get)
                    self.check("an invoice equals a recount", not wrong.any(), entry, span, wrong)
        for entry, listed in answers(self.record["invoices"], self.name):
            totals = [{each["id"]: each["total"] for each in some} for some in (listed["invoices"], issued.values())]
            self.check("no invoice is lost or issued twice", totals[0] == totals[1], entry, totals)
            final = {minute: self.count(self.sent, minute, w["epoch"]) for (minute, _), w in self.final.items()}
            covered = [minute for span in issued for minute in range(*span, MINUTE)]
            self.check("all invoices together bill each event once", covered == sorted(final), entry)
            for span in issued:
                wrong = books[span] - self.billed(span, len(self.rates), final.get)
                self.check("all invoices together bill each event once", not wrong.any(), entry, span, wrong)
            for budget in self.budgets[-1:]:
                limit, cost = Fraction(budget["limit"]) * 100, sum(books[span][0, 0] for span in issued)
                right = sum(paid) <= limit and abs(sum(paid) - min(cost, limit)) <= len(paid)
                self.check("all invoices together bill up to the budget", right, entry, sum(paid), cost, limit)
