import argparse
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator.run import simulate


def _summarise(options, seed):
    try:
        world = simulate(seed, serving=options.serving, spread=options.spread)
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
    parser.add_argument("--serving", action="store_true", help="add serving processes, polls and streams")
    parser.add_argument("--spread", action="store_true", help="keep changing the number of each partition's stripes")
    options = parser.parse_args()
    if options.seed is not None:
        print(simulate(options.seed, serving=options.serving, spread=options.spread).oracle.seen)
        return 0
    with ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.first, options.first + options.seeds)
        total = sum(pool.map(partial(_summarise, options), seeds), Counter())
    print(dict(total))
    return bool(total["failed"])


if __name__ == "__main__":
    raise SystemExit(main())
