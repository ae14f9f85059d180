import argparse
import gc
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator import going_back, upsets
from tests.simulator.run import simulate


def _simulate(options, seed):
    story = going_back.story if options.going_back else upsets.STORIES.get(options.upsets)
    story = upsets.mixed(seed) if options.upsets == "mixed" else story
    return simulate(seed, story, options.serving, options.spread)


def _summarise(options, seed):
    try:
        world = _simulate(options, seed)
    except Exception as error:
        print(f"seed {seed}: {type(error).__name__}: {str(error)[:300]}", flush=True)
        return Counter(failed=1)
    terms = sum(route.term - 1 for route in world.routes.values())
    return Counter(passed=1, terms=terms, records=sum(map(len, world.oracle.records.values()))) + world.oracle.seen


def _collect_rarely():
    gc.freeze()
    gc.set_threshold(200_000)


def main():
    parser = argparse.ArgumentParser(description="Run the deterministic simulator.")
    parser.add_argument("--seed", type=int, help="repeat this one seed, with its traceback")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--serving", action="store_true", help="add serving processes, polls and streams")
    parser.add_argument("--spread", action="store_true", help="keep changing the number of each partition's stripes")
    parser.add_argument(
        "--going-back", action="store_true", help="take a log's disks back amid resizes, and trust them"
    )
    parser.add_argument(
        "--upsets",
        choices=[*upsets.STORIES, "mixed"],
        help="add the faults that are hardest on spread partitions; mixed also has types, sums and views",
    )
    options = parser.parse_args()
    if options.seed is not None:
        print(_simulate(options, options.seed).oracle.seen)
        return 0
    with ProcessPoolExecutor(options.jobs, initializer=_collect_rarely) as pool:
        seeds = range(options.first, options.first + options.seeds)
        total = Counter()
        for done, summary in enumerate(pool.map(partial(_summarise, options), seeds), 1):
            total += summary
            if done % 25 == 0:
                print(f"seeds {options.first} to {options.first + done - 1}: {total['failed']} failed", flush=True)
    print(dict(total))
    return bool(total["failed"])


if __name__ == "__main__":
    raise SystemExit(main())
