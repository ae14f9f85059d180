"""Shows that the checker can fail: each plant falsifies one entry of a real record, and its promise must break."""

import json
import re

from .promises import judge, parallel, spans
from .record import BROWSED, LIGHT

NAME = LIGHT[-1]


def add(field, step):
    """Changes the first whole number or amount of that name."""
    return lambda text: re.sub(
        rf'("{field}":"?)(\d+)', lambda found: f"{found[1]}{int(found[2]) + step}", text, count=1
    )


def without(pattern, count):
    return lambda text: re.sub(rf"(?m)^.*{pattern}.*\n", "", text, count=count)


def swap(old, new):
    return lambda text: text.replace(old, new, 1)


def with_(**members):
    return lambda text: json.dumps(json.loads(text) | members)


# The promise, the kind of entry, a text that it must hold, and the change.
PLANTS = [
    ("P1 the log has every acknowledged event", "log", "", without('"type":"click"', 50)),
    ("P1 a resend is a duplicate", "log", "", swap('"duplicate"', '"valid"')),
    ("P1 the log has only what was sent and not refused", "log", "", swap('"id":"', '"id":"x')),
    ("P1 nothing counts twice or unsent", "poll", '"rows"', add("sum", 1)),
    ("P2 a reader's windows only move forward", "stream", '"kind":"exact"', add("version", -(2**52))),
    ("P2 a plain read is the newest", "poll", "", add("version", -1)),
    ("P2 a version has one content", "poll", '"campaigns"', add("clicks", -1)),
    ("P1 in the end each event counts once", "poll", "", add("clicks", -1)),
    ("P3 exact equals a recount", "poll", '"sum"', add("sum", 1)),
    ("P4 an old answer is marked stale", "poll", "", with_(as_of="2020-01-01T00:00:00Z")),
    ("P4 a poll has all that was saved before as_of", "poll", "", add("missing", -1)),
    ("P4 a stream has all that was saved before as_of", "stream", '"kind":"exact".*"clicks"', add("clicks", -1)),
    ("P6 closed counts are the first exact ones", "stream", '"close".*"clicks"', add('close".*?"clicks', -1)),
    ("an active epoch governs its minutes, and no others", "poll", "", add("epoch", -1)),
    ("the feed skips no change", "feed", f'"{NAME}"', without(f'"{NAME}"', 0)),
    (
        "spend has the right amounts",
        "spend",
        f'"{NAME}".*"amount"',
        lambda text: text.replace('amount":"', 'amount":"1'),
    ),
    ("an invoice equals a recount", "invoice", "", add("amount", 1)),
    ("all invoices together bill each event once", "invoice", "", with_(lines=[])),
    ("no invoice is lost or issued twice", "invoices", "", with_(invoices=[])),
    (
        "all invoices together bill up to the budget",
        "invoice",
        "",
        with_(overdelivery=[{"campaign": "c0", "amount": "-999"}]),
    ),
    ("the network counts nothing twice or unsent", "network", "", add('other":."impressions', 1)),
    ("the network has all that was saved", "network", "", add("clicks", -1)),
    ("no fault, resize or upgrade loses a mark", "marks", "kept", swap("kept", "lost")),
]


def falsified(record):
    for promise, kind, needed, change in PLANTS:
        fitting = (
            (i, entry)
            for i, entry in reversed(list(enumerate(record[kind])))
            if entry["status"] == 200 and entry.get("advertiser", NAME) == NAME and re.search(needed, entry["text"])
            if kind != "poll" or entry["client"] == "final"
        )
        i, entry = next(fitting)
        yield promise, {kind: [*record[kind][:i], entry | {"text": change(entry["text"])}, *record[kind][i + 1 :]]}
    batch = next(post["batch"] for post in record["post"] if post["client"].startswith("send"))
    refused = [post | {"refused": post["sent"]} if post["batch"] == batch else post for post in record["post"]]
    yield "P1 nothing counts twice or unsent", {"post": refused}
    for old, new in ("spent", "open"), ("open", "spent"):
        states = [entry | {"text": entry["text"].replace(f'"{old}"', f'"{new}"')} for entry in record["states"]]
        yield f"a budget is {new} only when it should be", {"states": states}
    for promise, status in (
        ("a token may do what its kind may, and no more", 403),
        ("a revoked token stops working, for good", 401),
    ):
        yield promise, {"access": [entry | {"status": 200} for entry in record["access"] if entry["status"] == status]}
    start, end = spans(record, "phase", ["no faults"])[0]
    silent = [entry for entry in record["poll"] if not start < entry["t1"] < end]
    yield "P5 fresh reading goes on beside one harmed machine", {"poll": silent}


def without_a_hit(record):
    hit = next(batch["events"][0]["id"] for batch in record["batch"] if batch["events"][0]["advertiser"] == BROWSED)
    logs = [entry | {"text": without(json.dumps(hit), 0)(entry["text"])} for entry in record["log"]]
    return "P1 the log has every acknowledged event", {"log": logs}


def report(record):
    caught = []
    for name, plants in (NAME, falsified(record)), (BROWSED, [without_a_hit(record)]):
        promises, changes = zip(*plants, strict=True)
        records = [record, *(record | change for change in changes)]
        before, *after = parallel(lambda i, r=records, n=name: judge(r[i], [n])[0].failed, range(len(records)))
        for promise, failed in zip(promises, after, strict=True):
            caught.append(failed[promise] > before[promise])
            print("caught" if caught[-1] else "MISSED", promise)
    return all(caught)
