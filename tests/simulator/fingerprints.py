"""Prints a hash of each seed's run. A refactoring must leave them all the same.

    python -m tests.simulator.fingerprints 20 > before.txt

The hash covers every entry that any replica applies: its bytes, its node, and the simulated moment.
"""

import argparse
import asyncio
import hashlib
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

from kestrel.fastpath.state import State
from tests.simulator import going_back, upsets
from tests.simulator.fleet import run as fleet
from tests.simulator.loop import OWNER
from tests.simulator.run import simulate

KINDS = {
    "plain": simulate,
    "spread": lambda seed: simulate(seed, spread=True),
    "upsets": lambda seed: simulate(seed, upsets.mixed(seed)),
    "going-back": lambda seed: simulate(seed, going_back.story),
    "fleet": fleet.simulate,
}


def fingerprint(kind, seed):
    digest, apply, applied = hashlib.sha256(), State.apply, 0

    def hashing(state, *entries):
        nonlocal applied
        for entry in entries:
            where = OWNER.get().name, asyncio.get_running_loop().time(), entry.position, entry.time
            digest.update(repr(where).encode() + bytes(entry.payload))
        applied += len(entries)
        return apply(state, *entries)

    with patch.object(State, "apply", hashing):
        try:
            KINDS[kind](seed)
        except Exception as error:
            return f"{kind} {seed}: FAILED {error!r:.200}"
    return f"{kind} {seed}: {applied} entries, {digest.hexdigest()[:16]}"


def main():
    parser = argparse.ArgumentParser(description="Print a hash of each seed's run.")
    parser.add_argument("seeds", type=int)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    if os.environ.get("PYTHONHASHSEED") != "0":
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {"PYTHONHASHSEED": "0"})
    runs = [(kind, options.first + index) for index in range(options.seeds) for kind in options.kinds]
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        for line in pool.map(fingerprint, *zip(*runs, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
