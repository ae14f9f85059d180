"""What the counts and amounts should be, worked out from the senders' and operators' records alone."""

import bisect
import functools
from collections import defaultdict
from datetime import datetime
from fractions import Fraction

import numpy as np

from .record import CAMPAIGNS, COUNTRIES, LATENESS_MS, MINUTE, SLOTS, TYPES

# Counts are arrays, by campaign or country, by type, and by these figures. Sums outgrow 64 bits.
VALID, INVALID, SUM, MISSING = range(4)
NEVER = 2**62


@functools.cache
def billionths(price):
    return int(Fraction(price) * 10**9)


@functools.cache
def ms(text):
    return round(datetime.fromisoformat(text).timestamp() * 1000) if text else 0


@functools.cache
def amount(value):
    """The value as a sum takes it, in billionths, or -1 if it is missing."""
    try:
        number = Fraction(str(value))
    except ValueError:
        return -1
    return round(number * 10**9) if 0 <= number < 10**9 else -1


def figures(counts):
    """One campaign's or row's counts, as an answer has them."""
    out = [[counts.get(f"{kind}s", 0), counts.get(f"invalid_{kind}s", 0), 0, 0] for kind in TYPES]
    for kind, typed in counts.get("types", {}).items():
        plain = out[TYPES.index(kind)]
        both = [typed["count"], typed.get("invalid", 0)]
        if kind != "conversion" and both != plain[:2]:
            both = [-1, -1]  # It contradicts itself, so it must match nothing.
        plain[:] = [*both, billionths(typed.get("sum", "0")), typed.get("missing", 0)]
    return out


def unsummed_as_missing(counts, summed):
    """In a roll-up, the valid events of a type that isn't summed are missing."""
    counts = counts.copy()
    for i, kind in enumerate(TYPES):
        if kind not in summed:
            counts[..., i, MISSING] = counts[..., i, VALID]
    return counts


def table(window):
    """A window's counts. Any under a key that nobody sent make them match nothing."""
    view = "rows" in window
    rows = {row["key"][0]: row for row in window["rows"]} if view else window["campaigns"]
    keys = COUNTRIES if view else CAMPAIGNS
    odd = rows.keys() - keys or window.get("incomplete") or any(window.get("other", {}).values())
    return np.array([figures(rows.get(key, {})) for key in keys], object) - (NEVER if odd else 0)


def cents(rates, campaign, counts):
    own = rates["campaigns"].get(campaign, {})
    plain, prices = rates | own, rates.get("prices", {}) | own.get("prices", {})
    counts = counts.tolist()
    cost = billionths(plain["cpm"]) * counts[0][VALID] * 10**6 + billionths(plain["cpc"]) * counts[1][VALID] * 10**9
    for kind, price in prices.items():
        typed = counts[TYPES.index(kind)]
        cost += billionths(price.get("each", 0)) * typed[VALID] * 10**9
        cost += billionths(price.get("of_sum", 0)) * typed[SUM]
    return Fraction(cost, 10**16)


class Events:
    """One advertiser's minute, as (stamp, copies, event). A stamp is a time or a position in the log."""

    def __init__(self, rows=()):
        rows = sorted(rows, key=lambda row: row[0])
        self.stamps, self.copies = (np.array([row[i] for row in rows], np.int64) for i in (0, 1))
        self.events, self.judged, self.counted = [row[2] for row in rows], {}, {}
        self.in_log_order = []  # Only the log can say which of a user's clicks came first.

    def judge(self, order, view):
        blocked, cap = order["rules"].get("block_publishers", []), order["rules"].get("max_clicks_per_user", NEVER)
        sums, clicks, cells = order.get("sums", {}), defaultdict(list), []
        for event in self.in_log_order or self.events:
            if event["type"] == "click" and event["publisher"] not in blocked:
                clicks[event["user"], event["campaign"]].append(("click", event["id"]))
        capped = {click for each in clicks.values() for click in each[cap:]}
        for event in self.events:
            valid = event["publisher"] not in blocked and (event["type"], event["id"]) not in capped
            country = str(event["country"]) if event["country"] else None
            key = COUNTRIES.index(country) if view else CAMPAIGNS.index(event["campaign"])
            key = event["slot"] if view == "wide" else key
            cell = (key * len(TYPES) + TYPES.index(event["type"])) * 4
            value = amount(event[sums[event["type"]]]) if valid and event["type"] in sums else 0
            cells.append((cell + (VALID if valid else INVALID), cell + (MISSING if value < 0 else SUM), abs(value)))
        return np.array(cells, np.int64).reshape(-1, 3).T

    def count(self, order, view, until):
        """The counts of the events whose stamps are below `until`, under an epoch's order."""
        how, n = (order["note"], view), int(self.stamps.searchsorted(until))
        if how not in self.judged:
            self.judged[how] = self.judge(order, view)
        if (how, n) not in self.counted:
            verdicts, sums, values = self.judged[how][:, :n]
            keys = SLOTS if view == "wide" else len(COUNTRIES if view else CAMPAIGNS)
            low, high = np.zeros((2, keys * len(TYPES) * 4), np.int64)
            np.add.at(low, verdicts, self.copies[:n])
            np.add.at(low, sums, values % 10**9 * self.copies[:n])
            np.add.at(high, sums, values // 10**9 * self.copies[:n])
            self.counted[how, n] = (high.astype(object) * 10**9 + low).reshape(-1, len(TYPES), 4)
        return self.counted[how, n]


def fates(record, settled):
    """For each advertiser's minute: from when each event may have been written, and when it was known to be saved."""
    batches = {batch["name"]: batch for batch in record["batch"]}
    redeemed = {entry["receipt"]: entry["t1"] for entry in reversed(record["receipt"]) if "true" in entry["text"]}
    sent, saved = [], []
    for post in record["post"]:
        taken = post["sent"] & ~post["refused"]
        sent.append((post["t0"], post["batch"], taken))
        saved.append((post["t1"] + 1, post["batch"], taken & ~post["unconfirmed"] & ~post["pending"]))
        saved.append((redeemed.get(post.get("receipt"), settled - 2) + 1, post["batch"], post["pending"]))
    for news in sent, saved:
        known, minutes = defaultdict(int), defaultdict(list)
        for time, name, events in sorted(news):
            fresh, copies = events & ~known[name], batches[name]["copies"]
            known[name] |= events
            for i, event in enumerate(batches[name]["events"] if fresh else []):
                if n := (fresh >> i * copies & (1 << copies) - 1).bit_count():
                    minutes[event["advertiser"], event["time"] // MINUTE * MINUTE].append((time, n, event))
        yield minutes


class Epochs:
    """The orders that were given, by the number that the cluster gave each."""

    def __init__(self, record):
        self.given = {1: {"order": {"note": "", "rules": {}, "replay_from": 0}, "t0": 0, "t1": -1}}
        self.given |= {entry["epoch"]: entry for entry in record["order"] if entry["epoch"]}
        self.ordered, self.active = ([entry[time] for entry in self.given.values()] for time in ("t0", "t1"))

    def possible(self, minute, since, until):
        """The epochs that a minute may have had at some time in that span."""
        return self.between(minute, bisect.bisect_left(self.active, since), bisect.bisect(self.ordered, until))

    @functools.cache  # noqa: B019
    def between(self, minute, active, ordered):
        found = []
        for i, (epoch, entry) in enumerate(list(self.given.items())[:ordered]):
            replayed = entry["order"].get("replay_from", NEVER) <= minute
            if i < active and (replayed or entry["t1"] < minute + MINUTE + LATENESS_MS):
                found = [epoch]
            elif replayed or entry["t0"] < minute + 2 * MINUTE + LATENESS_MS:
                found.append(epoch)  # A fault may have kept the window open for longer.
        return found
