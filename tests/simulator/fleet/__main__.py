import argparse
import logging
import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.world import START_S
from tests.simulator.loop import OWNER


class _Format(logging.Formatter):
    def format(self, record):
        return f"{time.time() - START_S:8.3f} {getattr(OWNER.get(), 'name', ''):5} {super().format(record)}"


def _summarise(seed):
    try:
        return Counter(passed=1) + simulate(seed).seen
    except Exception as error:
        print(f"seed {seed}: {type(error).__name__}: {str(error)[:400]}", flush=True)
        return Counter(failed=1)


def main():
    parser = argparse.ArgumentParser(description="Simulate whole nodes, with their coordinator and their files.")
    parser.add_argument("--seed", type=int, help="repeat this one seed, with the nodes' logs")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    if os.environ.get("PYTHONHASHSEED") != "0":  # Nodes walk through sets of names, whose order must repeat too.
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {"PYTHONHASHSEED": "0"})
    if options.seed is not None:
        logging.basicConfig(level=logging.INFO)
        logging.root.handlers[0].setFormatter(_Format())
        print(dict(simulate(options.seed, quiet=False).seen))
        return 0
    with ProcessPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(_summarise, range(options.first, options.first + options.seeds)), Counter())
    print(dict(total))
    return bool(total["failed"])


if __name__ == "__main__":
    raise SystemExit(main())
