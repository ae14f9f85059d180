"""Archives of large events, with the gateways' frames as pages or compressed again: steps, bytes, replays and evidence.

    python -m experiments.copied_pages [benchmark|bids] [EVENTS_IN_A_BATCH]

See `journal/compressing-once.md`.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from benchmarks import steps
from experiments.compressing_extras import bid
from kestrel.archive import records
from kestrel.archive.scan import Selection
from kestrel.bench import events
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.replay import count_range
from kestrel.workers.memory import keep_freed_memory

WAYS = {"copied": 1, "compressed again": sys.maxsize}


def least_s(job, *arguments) -> float:
    def once() -> float:
        began = time.process_time()
        job(*arguments)
        return time.process_time() - began

    return min(once() for _ in range(5))


def read_extras(leader: steps.Leader, advertiser: str) -> None:
    selection = Selection(advertisers=[advertiser])
    for part in selection.parts(leader.store, leader.timeline.select("archive")):
        if len(reading := selection.open(part)):
            reading.array("extra")


def report(way: str, leader: steps.Leader) -> None:
    files, count = leader.timeline.select("archive"), leader.events
    scope = steps.SETTINGS, files, steps.EPOCH, 0, leader.timeline.archived, 0, END_OF_TIME
    replay_ns = least_s(count_range, leader.store, 0, *scope) / count * 1e9
    reads_ms = {name: round(1000 * least_s(read_extras, leader, name)) for name in ("a0", "a50", "a1500")}
    step_ns, size = leader.seconds / count * 1e9, leader.written["archive"] / count
    print(f"{way}: step {step_ns:.0f} ns, {size:.0f} bytes, replay {replay_ns:.0f} ns, reading extra {reads_ms} ms")


def main(fields: str = "benchmark", batch: str = "555") -> None:
    keep_freed_memory()
    steps.BATCH, steps.GATEWAYS = int(batch), 3330 // int(batch)
    if fields == "bids":
        events._EXTRA_VARIANTS = 50_000
        events.EventSource._ending = lambda _: f'",{json.dumps(bid(), separators=(",", ":"))[1:]}\n'
    with tempfile.TemporaryDirectory() as folder:
        steps.write_log(log := Path(folder, "log"), 0.3, 900)
        leaders = {way: steps.Leader(f"{folder}/{way}", None) for way in WAYS}
        for count, now, payload in steps.read_log(log):
            for way, leader in leaders.items():
                records.LEAST_PAGE_BYTES = WAYS[way]
                leader.append(count, now, True, payload)
                leader.step()
        for way, leader in leaders.items():
            report(way, leader)


if __name__ == "__main__":
    main(*sys.argv[1:])
