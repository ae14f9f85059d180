"""The record of a run: gzipped JSON lines, in one file for each process."""

import gzip
import json
import threading
from collections import defaultdict

MINUTE = 60_000
LATENESS_MS = 10_000
LIGHT = [f"a{i}" for i in range(7)]
HEAVY = "heavy"
BROWSED = "browsed"  # Nobody learns when its events are saved. Among others' they could hide a missing one.
ADVERTISERS = [BROWSED, *LIGHT, HEAVY]
BUDGETED = LIGHT[-2:]  # Their first campaign has a daily budget.
AGENCY = LIGHT[::2]
TYPES = ["impression", "click", "conversion"]
CAMPAIGNS = ["c0", "c1", "c2"]
COUNTRIES = ["DE", "JP", "7", None]
SLOTS = 34_000  # So many that a light advertiser's minute has about the 10,000 keys at which a view overflows.


class Recorder:
    def __init__(self, folder, name):
        self.file = gzip.open(folder / f"{name}.jsonl.gz", "wt", compresslevel=1)  # noqa: SIM115
        self.lock = threading.Lock()

    def __call__(self, kind, **entry):
        line = json.dumps([kind, entry]) + "\n"
        with self.lock:
            if not self.file.closed:
                self.file.write(line)

    def close(self):
        with self.lock:
            self.file.close()


def load(folder):
    """Each kind's entries, in the order of `t1`. A request began at `t0` and ended at `t1`."""
    record = defaultdict(list)
    for path in folder.glob("*.jsonl.gz"):
        with gzip.open(path, "rt") as lines:
            for kind, entry in map(json.loads, lines):
                record[kind].append(entry)
    for entries in record.values():
        entries.sort(key=lambda entry: entry.get("t1", 0))
    return record
