import argparse
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.simulator.run import simulate


def _summarise(seed):
    try:
        world = simulate(seed)
    except Exception as error:
        print(f"seed {seed}: {type(error).__name__}: {str(error)[:300]}", flush=True)
        return Counter(failed=1)
    terms = sum(route.term - 1 for route in world.routes.values())
    return Counter(passed=1, terms=terms, records=sum(map(len, world.oracle.records.values()))) + world.oracle.seen


def main():
    parser = argparse.ArgumentParser(description="Run the deterministic simulator.")
    parser.add_argument("--seed", type=int, help="repeat this one seed, with its traceback")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    if options.seed is not None:
        print(simulate(options.seed).oracle.seen)
        return 0
    with ProcessPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(_summarise, range(options.first, options.first + options.seeds)), Counter())
    print(dict(total))
    return bool(total["failed"])


if __name__ == "__main__":
    raise SystemExit(main())
