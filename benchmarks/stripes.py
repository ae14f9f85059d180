"""`kestrel bench` on a cluster with one partition, which is spread as it runs. See `journal/stripes.md`.

    python benchmarks/stripes.py --over 8 --over 4@60 --nodes 9 --rate 1500000 --batch 500

That spreads it over 8 logs at once, and over 4 a minute after the cluster's start. Other flags go to `kestrel bench`.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KESTREL = [sys.executable, "-m", "kestrel"]
FLAGS = ["--partitions", "1", "--start-at", "now"]


def change(text: str) -> tuple[float, str]:
    logs, _, seconds = text.partition("@")
    return float(seconds or 0), logs


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--over", type=change, action="append", default=[], metavar="LOGS[@SECOND]")
    options, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        with subprocess.Popen([*KESTREL, "bench", "--dir", folder, *FLAGS, *flags]) as bench:
            while bench.poll() is None and not Path(folder, "cluster.json").exists():
                time.sleep(0.1)
            began = time.monotonic()
            for second, logs in sorted(options.over):
                time.sleep(max(0.0, began + second - time.monotonic()))
                asked = time.monotonic()
                subprocess.run([*KESTREL, "cluster", "spread", "any", "--over", logs, "--dir", folder], check=True)
                print(f"resize: logs={logs} seconds={time.monotonic() - asked:.1f}", flush=True)
        for log in sorted(Path(folder, "logs").glob("*.log")):
            sys.stderr.writelines(line for line in log.read_text().splitlines(keepends=True) if " INFO " not in line)
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
