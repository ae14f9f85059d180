# The time that CI takes

**The problem.** `.ci/run` took 21 to 25 minutes on 32 cores, against an aim of 15. No test may be dropped or weakened for that.

| Part of a 25-minute run | Seconds | Why |
|---|---|---|
| Installing, and linters | 200 | The tests waited for the linters and for the newest Python's installation. |
| All tests, on 10 workers | 880; 770 in another run | xdist starts the files with the most tests first. The longest files have few, so they started late. |
| The bucket's tests on MinIO | 410 | They ran after everything else, and `test_archive.py` takes nearly all that time on one worker. |

The times at which a third run created its temporary folders gave each file's duration, and about 5,800 worker-seconds in all.
Ten workers therefore need about 10 minutes at best.

## Changes

| Change | Expected gain |
|---|---|
| MinIO and the newest Python run beside the main tests, in turn, on at most two workers | 410 s |
| The linters and that installation run beside them too | About 100 s |
| `tests/scheduling.py` starts the longest files first, and splits `test_planted_bugs.py` by test | 50 to 200 s. Two of its tests take 280 to 380 s together, and the other 13 about 80. |

These gains are worked out from the durations above. The whole run was not timed for each change.

## Options not taken

- **More workers.** Many tests wait for windows to close, so there are idle cores. But clusters start in bursts, and a starved
  one fails tests that have time limits.
- **`--dist load` or `worksteal`.** Tests of one file share clusters, which each worker would start again.
- **`--dist loadgroup`.** It can split one file, but appends the group to every other test's name.
- **Durations from pytest's cache.** CI starts from a fresh clone, which has none.

## With 7,950 tests

The run had grown to 28 minutes. Beside other work, at a load average of 140, only two of 7,830 tests failed, and neither for lack of time. So the fear of
more workers, above, was a wrong guess.

| Change | What it saves |
|---|---|
| The spread tests run beside the others | Their 513 s |
| 20 workers in place of 16, and long files without a shared cluster are handed out test by test | Not timed apart |
| A new first seed for one planted bug | Its search ran alone for over six minutes at the end of a run. Any change to the simulator can outdate such a seed again. |

One run then took 1,206 s, while other work kept about six cores busy: 94 s to install, 1,013 s for the main tests, and 98 s for those that need cores of their own.
