"""Compares the whole network's answers with the model. All traffic is in the record, so `other` is checked too."""

import functools
import re
from collections import defaultdict

import numpy as np

from .answers import answers
from .model import NEVER, Events, figures, ms
from .record import ADVERTISERS, MINUTE, TYPES

CLICK = TYPES.index("click")


def plain(counts):
    """Each type's valid and invalid events. Clicks are added up, since their cap depends on their order in the log."""
    counts = np.array(counts, object)[:, :2].astype(np.int64)
    counts[CLICK] = counts[CLICK].sum()
    return counts


def judge(record, check, epochs, sent, saved):
    sent, saved = (defaultdict(Events, {key: Events(rows) for key, rows in fate.items()}) for fate in (sent, saved))

    @functools.cache
    def counted(events, epoch, until):
        return plain(events.count(epochs.given[epoch]["order"], False, until).sum(0))

    def bound(pick, fate, names, minute, window, until):
        """Each advertiser may be under any of the window's epochs."""
        minutes = [fate[name, minute] for name in names]
        minutes = [(each, NEVER if not len(each.stamps) or each.stamps[-1] < until else until) for each in minutes]
        return sum(pick([counted(each, epoch, t) for epoch in window["epochs"]], 0) for each, t in minutes)

    newest, streams, contents = defaultdict(dict), defaultdict(dict), {}
    for entry, answer in answers(record["network"], None):
        is_stream, own = "stream" in entry["path"], newest[entry["client"]]
        age = answer["age_ms"] if is_stream else entry["t0"] - ms(answer["as_of"])
        check("P4 an old answer is marked stale", answer["stale"] or age <= 3000, entry)
        since = ms(answer["as_of"]) if "after=" in entry["path"] else entry["t0"]
        held = streams[entry["client"], entry["t0"]] if is_stream else {}
        for window in answer["windows"]:
            minute, label = ms(window["start"]), (int(window["version"]), window["kind"] == "exact")
            forward = all(map(int.__ge__, label, own.get(minute, label)))
            check("P2 the network's windows only move forward", forward, entry, window["start"], own.get(minute))
            total = sum(plain(figures(each)) for each in [window["other"], *window["advertisers"].values()])
            first = contents.setdefault((minute, label[0]), total) if "after=" not in entry["path"] else total
            check("P2 a version has one content", (first == total).all(), entry, window["start"])
            own[minute], held[minute] = label, window
        listed = {name for window in held.values() for name in window["advertisers"]}
        top = int(re.search(r"top=(\d+)", entry["path"])[1])
        check("the network lists no more than its top", len(listed) <= top and listed <= {*ADVERTISERS}, entry)
        for minute in range(record["run"][0]["first"], max(since, *held, 0) + 1, MINUTE):
            if not (window := held.get(minute)):
                due = [saved[name, minute].stamps.searchsorted(since) for name in ADVERTISERS]
                check("the network has all that was saved", not any(due), entry, minute)
                continue
            parts = [([name], window["advertisers"].get(name, {})) for name in listed]
            for names, counts in [*parts, ({*ADVERTISERS} - listed, window["other"])]:
                got, about = plain(figures(counts)), (window["start"], names)
                least = bound(np.min, saved, names, minute, window, since)
                most = bound(np.max, sent, names, minute, window, entry["t1"] + 1)
                check("the network has all that was saved", (got >= least).all(), entry, about, got - least)
                check("the network counts nothing twice or unsent", (got <= most).all(), entry, about, got - most)
