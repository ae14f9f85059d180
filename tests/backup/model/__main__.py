"""Runs the seeds below a number, and prints what failed and what the others met."""

import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.backup.model.rig import play
from tests.backup.model.story import story


def attempt(seed):
    try:
        return play(seed, story)
    except Exception as error:
        place = [each for each in traceback.extract_tb(error.__traceback__) if each.filename.endswith("story.py")][-1:]
        print(f"seed {seed}: {error!r:.300}", *(f"at line {each.lineno}" for each in place), flush=True)
        return Counter(failed=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    given = parser.parse_args()
    with ProcessPoolExecutor(given.jobs) as pool:
        seen = sum(pool.map(attempt, range(given.first, given.seeds)), Counter())
    print(*(f"{name}: {count}" for name, count in sorted(seen.items())), sep="\n")
    return bool(seen["failed"])


if __name__ == "__main__":
    sys.exit(main())
