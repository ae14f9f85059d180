"""Runs a command, and shows what the nodes that it starts do to the disk and the cores, second by second.

    python -m benchmarks.disks -- python -m benchmarks.capacity 300000 --tls --out figures
    python -m benchmarks.disks -- python -m benchmarks.noisy --slow 0

The first column is the second of the clock's minute. Windows close at second 10 in both of those benchmarks.
`commit` is the longest of some small commits that this process makes, as a log would, in the temporary folder.
Columns with a capital letter are of the whole machine. With --figures FILE, capacity's --out, it adds freshness.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from kestrel.bench.usage import kind_of

MB = 1e6
FILES = {".wal": "log", ".parquet": "archive", ".run": "run"}
COLUMNS = {
    "MB of new files": ("log", "archive", "run", "other", "deleted"),
    "MB written by": ("by node", "by step", "by compact", "read"),
    "the machine's MB": ("Written", "Discarded", "Dirty"),
    "% of a core": ("node", "step", "serving", "compact"),
    "ms": ("commit", "fresh"),
}
Seconds = defaultdict[int, Counter[str]]


def commit_often(seconds: Seconds) -> None:
    with tempfile.TemporaryFile() as log, tempfile.TemporaryFile() as mark:
        while True:
            began = time.time()
            for file in log, mark:
                os.pwrite(file.fileno(), bytes(4096), 0)
                os.fdatasync(file.fileno())
            row = seconds[int(began)]
            row["commit"] = max(row["commit"], round(1000 * (time.time() - began)))
            time.sleep(0.04)


class Totals:
    """Running totals, which include the processes and files that have gone."""

    def __init__(self) -> None:
        self._processes: dict[int, dict[str, float]] = {}
        self._sizes: dict[tuple[int, str], int] = {}
        self._folders: set[Path] = set()
        self._files = Counter[str]()

    def read(self, root: psutil.Process) -> Counter[str]:
        for process in root.children(recursive=True):
            with suppress(psutil.Error):
                self._read_process(process)
        self._read_files()
        totals, disk = self._files.copy(), os.stat(tempfile.gettempdir()).st_dev
        for each in self._processes.values():
            totals.update(each)
        with suppress(OSError):
            sectors = Path(f"/sys/dev/block/{os.major(disk)}:{os.minor(disk)}/stat").read_text().split()
            totals.update(Written=int(sectors[6]) * 512 / MB, Discarded=int(sectors[13]) * 512 / MB)
        return totals

    def _read_process(self, process: psutil.Process) -> None:
        if (kind := kind_of(process.name(), command := process.cmdline())) == "other":
            return
        if kind == "node":
            words = [part for word in command for part in word.split("=", 1)]
            self._folders.add(Path(words[words.index("--dir") + 1]))
        # A process's own figures would take in its children's when they end.
        threads = [path.read_text().split() for path in Path(f"/proc/{process.pid}/task").glob("*/io")]
        read, written = (sum(int(each[at]) for each in threads) / MB for at in (9, 11))
        self._processes[process.pid] = {kind: 100 * sum(process.cpu_times()[:2]), f"by {kind}": written, "read": read}

    def _read_files(self) -> None:
        """A log's file counts when it gets its space."""
        sizes = {}
        for path in (path for folder in self._folders for name in ("log/*", "files/*/*") for path in folder.glob(name)):
            with suppress(OSError):
                found, name = path.stat(), path.name.removesuffix(".part")
                sizes[key := (found.st_ino, name)] = found.st_size
                self._files[FILES.get(Path(name).suffix, "other")] += (found.st_size - self._sizes.get(key, 0)) / MB
        self._files["deleted"] += sum(size for key, size in self._sizes.items() if key not in sizes) / MB
        self._sizes = sizes


def watch(child: subprocess.Popen, seconds: Seconds) -> None:
    totals, before = Totals(), None
    while child.poll() is None:
        time.sleep(1 - time.time() % 1)
        with suppress(psutil.Error, OSError):
            second, now = int(time.time()) - 1, totals.read(psutil.Process(child.pid))
            dirty = next(line for line in Path("/proc/meminfo").read_text().splitlines() if line.startswith("Dirty"))
            seconds[second].update({name: now[name] - (before or now)[name] for name in now})
            seconds[second]["Dirty"], before = int(dirty.split()[1]) / 1000, now


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--figures", type=Path, help="where the command appends its figures")
    parser.add_argument("command", nargs="+")
    args, seconds = parser.parse_args(), Seconds(Counter)
    threading.Thread(target=commit_often, args=(seconds,), daemon=True).start()
    with subprocess.Popen(args.command) as child:
        watch(child, seconds)
    shown = [second for second in sorted(seconds) if seconds[second]["by node"] > 1]
    if args.figures:
        figures = json.loads(args.figures.read_text().splitlines()[-1])
        shown = [figures["start"] + row["second"] for row in figures["by_second"]]
        for second, row in zip(shown, figures["by_second"], strict=True):
            seconds[second]["fresh"] = row["freshness_p99_ms"] or 0
    names = [name for group in COLUMNS.values() for name in group]
    table = np.array([[seconds[second][name] for name in names] for second in shown])
    summaries = {"mean": table.mean(0), "p90": np.percentile(table, 90, axis=0), "most": table.max(0)}
    print("; ".join(f"{unit}: {', '.join(group)}" for unit, group in COLUMNS.items()))
    print("    ", *(f"{name:>5}" for name in names))
    for label, row in [*zip((second % 60 for second in shown), table, strict=True), *summaries.items()]:
        print(f"{label:>4}", *(f"{value:{max(5, len(name))}.0f}" for name, value in zip(names, row, strict=True)))
    return child.returncode


if __name__ == "__main__":
    sys.exit(main())
