"""Prints a capacity run second by second: the generator's freshness beside each node's CPU and controls.

TRACE=trace PYTHONPATH=experiments/front python -m benchmarks.capacity 600000 --out figures
python -m experiments.front.by_second trace figures

CPU is in hundredths of a core, times are in ms, and strain is in tenths. A window closes at second 10 of each minute.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

MACHINE = "idle", "iowait", "stolen"

if __name__ == "__main__":
    seconds = defaultdict(dict)
    for second, node, line in map(json.loads, Path(sys.argv[1]).read_text().splitlines()):
        seconds[second][node] = line
    figures = json.loads(Path(sys.argv[2]).read_text().splitlines()[-1])
    names = sys.argv[3:] or list(line)
    print("second fresh", *names)
    for offset in range(-round(figures["load"]["warm_up"]), len(figures["by_second"])):
        second = figures["start"] + offset
        lines = [line for _, line in sorted(seconds[second].items())]
        cells = ("/".join(f"{line[name]:.0f}" for line in lines[: 1 if name in MACHINE else 3]) for name in names)
        print(second % 60, round(figures["by_second"][offset]["freshness_p99_ms"] or 0) if offset >= 0 else "-", *cells)
