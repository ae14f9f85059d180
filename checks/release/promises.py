"""Checks a whole record: each advertiser's answers, the promises about time, and that the run had substance."""

import json
import multiprocessing
import os
from collections import Counter, defaultdict
from itertools import pairwise

from . import network
from .answers import Advertiser, Verdicts, answers
from .faults import SEVERAL
from .model import NEVER, Epochs, fates, ms
from .record import ADVERTISERS, HEAVY, LIGHT

OUTAGE_MS = 15_000  # The longest stop that one harmed machine may cause.
RECOVERY_MS = 5_000  # How long after `cluster wait` a fault may still show.
READS = ["poll", "wide", "stream", "feed", "spend", "total", "log", "receipt", "verify", "invoices", "epochs", "status"]
READS += ["network", "states", "amount", "marks"]
STATUSES = {kind: [200] for kind in READS} | {"post": [200, 202], "spread": [202], "put": [200, 412]}
STATUSES |= {"epoch": [202, 412], "invoice": [200, 409], "token": [200, 201]}
REVOKED_MS = 3000


def spans(record, kind, names=None):
    return [(each["t0"], each["t1"] + RECOVERY_MS) for each in record[kind] if not names or each["name"] in names]


def overlap(t0, t1, others):
    return sum(max(0, min(t1 + 1, end) - max(t0, start)) for start, end in others)


def requests(record, check):
    for kind, expected in STATUSES.items():
        for entry in record[kind]:
            lacks_view = entry["status"] == 409 and "view=" in entry.get("path", "")
            known = entry["status"] in (0, 429, 503, *expected) or lacks_view
            check("a request gets a documented status", known, entry)
            if entry["status"] == 503:
                check("no cursor is lost", "cursor-ahead" not in entry["text"], entry)
    for post in (post for post in record["post"] if "saved" in post):
        listed = sum(post[outcome].bit_count() for outcome in ("pending", "refused", "unconfirmed"))
        check("each event has one outcome", post["saved"] + listed == post["sent"].bit_count(), post)
        if "marked" in post:
            check(
                "an answer has a mark if it took an event",
                post["marked"] == bool(post["saved"] or post["pending"]),
                post,
            )
    for entry, answer in answers(record["marks"], None):
        kept = len(answer["marks"]) == entry["asked"] and {*answer["marks"]} <= {"kept", "unknown"}
        check("no fault, resize or upgrade loses a mark", kept, entry, Counter(answer["marks"]))
    for entry in record["hit"]:
        check("the collector answers as documented", [entry["status"], entry["queued"]] in entry["due"], entry)
    for entry, answer in answers(record["verify"], None):
        check("audits and verifications pass", answer["ok"], entry)
    for entry in record["gate"]:
        check("an upgrade refuses what comes too early or too late", entry["refused"], entry)
    for entry in record["exit"]:
        check("no node ends by itself", entry["fault"] == "full_disk", entry)
    check("the run ends, and the cluster recovers from each fault", not record["broken"], {}, record["broken"][:1])


def tokens(record, check):
    """A gateway that is harmed may not have heard of a revocation."""
    several = [fault.__name__ for fault in SEVERAL]
    for entry in (entry for entry in record["access"] if entry["status"] not in (0, 429, 503)):
        if entry["revoked_at"] is None:
            check("a token may do what its kind may, and no more", entry["status"] == entry["due"], entry)
            continue
        faults = [each for each in record["fault"] if each["node"] == entry["via"] or each["name"] in several]
        missed = any(each["t0"] - REVOKED_MS < entry["revoked_at"] and entry["t0"] < each["t1"] for each in faults)
        allowed = [401, entry["due"]] if missed or entry["t0"] < entry["revoked_at"] + REVOKED_MS else [401]
        check("a revoked token stops working, for good", entry["status"] in allowed, entry)


def timing(record, check, saved, notes):
    disasters = spans(record, "fault", [fault.__name__ for fault in SEVERAL])
    harmed, surges = spans(record, "fault"), spans(record, "phase", ["by load", "surge"])
    stalls = [(each["t0"], each["t1"]) for each in record["stall"]]
    notes["the host's stalls; the longest, ms"] = len(stalls), max((t1 - t0 for t0, t1 in stalls), default=0)
    fresh, saves, needless = defaultdict(set), defaultdict(set), 0
    for entry in (entry for entry in record["poll"] if entry["status"] != 409):
        good = entry["status"] == 200 and '"stale":false' in entry["text"]
        if good:
            fresh[entry["advertiser"]].add(entry["t1"])
        if not overlap(entry["t0"], entry["t1"], harmed + surges):
            stalled = overlap(entry["t0"] - 3000, entry["t1"], stalls)
            young = entry["status"] == 200 and entry["t1"] - ms(json.loads(entry["text"])["as_of"]) <= 3000
            needless += young and not good
            check("P4 answers are fresh during replays and resizes", young, entry, "ms of stall:", stalled)
    notes["answers under 3 s old that were marked stale without a fault"] = needless
    end = min((t0 for t0, _ in spans(record, "phase", ["settling"])), default=NEVER - 1)
    for (advertiser, _), rows in saved.items():
        saves[advertiser] |= {row[0] for row in rows if row[0] < end}
    for what, times in ("saving", saves), ("fresh reading", fresh):
        gaps = [(b - a - overlap(a, b, disasters), a, name) for name in LIGHT for a, b in pairwise(sorted(times[name]))]
        for gap, start, name in (each for each in gaps if each[0] > 1000):
            check(f"P5 {what} goes on beside one harmed machine", gap <= OUTAGE_MS, {"t0": start}, name, gap)
        gap, start, _ = max(gaps)
        causes = [each["name"] for each in record["fault"] if overlap(start, start + gap, [(each["t0"], each["t1"])])]
        notes[f"longest stop of {what}, ms"] = gap, causes
    # A refusal may follow a wait of 2.5 s for a leader or a stripe.
    refused = [post for post in record["post"] if post["status"] == 429 and not overlap(post["t0"], post["t1"], harmed)]
    waits = [post["t1"] - post["t0"] for post in refused]
    notes["429s without a fault; those over 1 s"] = len(waits), sum(wait > 1000 for wait in waits)


def substance(record, check, sent, notes):
    by_load = [each for each in record["phase"] if each["name"] in ("by load", "calm")]
    changes, before = Counter(), {}
    for entry, status in answers(record["status"], None):
        for partition in (partition for partition in status["partitions"] if partition["state"] == "healthy"):
            logs, number = partition.get("logs", 1), partition["partition"]
            if logs != before.get(number, 1):
                how = "by load" if any(each["t0"] < entry["t0"] < each["t1"] for each in by_load) else "by hand"
                changes[f"{'spread' if logs > before.get(number, 1) else 'gathered'} {how}"] += 1
            before[number] = logs
    changes["surges refused"] = sum(post["status"] == 429 and "flood" in post["client"] for post in record["post"])
    changes["replays"] = sum("replay_from" in entry["order"] for entry in record["order"])
    changes["hits queued"] = sum(entry["queued"] for entry in record["hit"])
    changes["faults of the collector"] = len(record["collector"])
    changes["marks kept"] = sum(entry["text"].count('"kept"') for entry in record["marks"])
    changes["revoked tokens refused"] = sum(entry["status"] == 401 for entry in record["access"])
    changes["budgets spent"] = sum(entry["text"].count('"spent"') for entry in record["states"])
    changes["network's answers"] = sum(entry["status"] == 200 for entry in record["network"])
    for needed in {"spread by hand", "gathered by hand", "spread by load", *changes} - {"gathered by load"}:
        check("the run has substance", changes[needed], {}, needed)
    events = Counter()
    for (advertiser, _), rows in sent.items():
        events[advertiser == HEAVY] += sum(row[1] for row in rows)
    notes |= {"faults and restarts": len(record["fault"]), "light events": events[False], "heavy events": events[True]}
    notes |= changes


def _call(item):
    return _function(item)


def parallel(function, items):
    """Like `map`, in forked processes. They inherit the function, and so the record that it refers to."""
    global _function
    if len(items) == 1:
        return [function(items[0])]
    _function = function
    with multiprocessing.get_context("fork").Pool(min(8, len(os.sched_getaffinity(0))), maxtasksperchild=1) as pool:
        return pool.map(_call, items, chunksize=1)


def judge(record, advertisers=ADVERTISERS):
    check, notes = Verdicts(), {}
    sent, saved = fates(record, max((entry["t1"] for entry in record["total"]), default=NEVER))
    for part in parallel(lambda name: Advertiser(name, record, Epochs(record), sent, saved).judge(), advertisers):
        check.checked += part.checked
        check.failed += part.failed
        for promise, examples in part.examples.items():
            check.examples[promise] += examples
    requests(record, check)
    tokens(record, check)
    network.judge(record, check, Epochs(record), sent, saved)
    timing(record, check, saved, notes)
    substance(record, check, sent, notes)
    return check, notes


def report(record):
    check, notes = judge(record)
    print(json.dumps(notes))
    for promise, checked in sorted(check.checked.items()):
        print(f"{'FAILED' if check.failed[promise] else 'held':6} {check.failed[promise]:6} of {checked:8}  {promise}")
        for example in check.examples[promise][:2]:
            print(f"    {example[:1800]}")
    return not check.failed
