# The tests on two cores

## The problem

The tests must pass on two cores, and those of 0.5.0 had run only on 32. We ran `scripts/test` in a fresh clone, as four processes that
each took the next file. Two had two cores each. The other two shared a pair, which is harsher than required.

Of 6,188 tests, three failed. Each process took about an hour, so one alone would need up to four.

## What failed

| Test | Failure | Cause |
|---|---|---|
| `history_check/test_short_run.py` | No provisional window of a view was read. | The readers of views waited for the replay that declared them. Under faults it took 100 s, and the load lasts 90. |
| `upgrade/test_under_traffic.py` | The load ended before `finish-upgrade`, and no epoch was activated. | The six steps took 135 s. |
| `dashboard/test_orders.py`, the double click | The first click did nothing. | The test clicked where the button had been. The page keeps that element, so it had probably moved as other panels loaded. |

None was a wrong answer. A replay is promised no speed, and yields to live work.

### Views in the history check

| Option | Result |
|---|---|
| A longer load | Not tried. It would only make the failure rarer. |
| Read a provisional view after the faults | Not tried. The run would pass without having read a view under faults. |
| Declare views for the open windows as the load begins, and replay afterwards | 1 of 9 runs still failed so. I had expected such an epoch to take seconds, but under faults on two crowded cores it took 91 s. |
| The same, before the load begins | Chosen. Views are then read from the first second, also during the replay. A run needs two activated epochs instead of one, since the first meets no fault. It passed 6 of 6 runs. |

### The upgrade

The load now stays 10 s ahead of the run, until the upgrade is finished and an epoch is activated. After five more minutes it ends, and the run
fails as before. So every crash of finishing meets the load, where only its beginning had to. It passed 6 of 6 runs on busy cores, in 181 to 223 s.

The first restart waits until each advertiser has its first rates. Otherwise 0.4.0's own gateways could [set them twice](bugs/bug-453-rates-set-twice.md).
Runs without an upgrade still set them under faults.

### The double click

The test sends its second click to the button itself. It fails if the page's guard is removed.

## Other searches

One of `test_heavy_readers.py`, `test_listener.py` and `test_flood_of_handshakes.py` had once failed, and its output was lost. It did not recur in
25, 25 and 8 runs on busy cores. With its process stopped for up to 1.2 s at a time, the listener's test of a crowd failed in 2 of 10 runs. Its writes got the 503
that is due after a stall of 2 s. Both tests of crowds now turn that limit off. We don't know whether this was the lost failure.

The tests of `gateway`, `net`, `serving`, `client` and `changes` that start no cluster ran twice more. Their process was stopped for up to 0.2 s, about
every 0.3 s. None of the 1,018 failed, and nor did 208 new tests of other subjects in one such run.

## A second run

Once partitions spread by load by default, all files ran again, on `8677d9cd`. Three processes had two cores each, and up to nine shared 14 busy ones.
No test on real nodes failed. One link in the journal was broken. Twelve tests failed because their stand-ins for a node lacked `partitions`, which a
direct read had begun to use. `test_channel.py` has the same stand-in, and hung until we stopped it. All of these pass on `4766ff4b`.

## What is left

- With a load average of 150, the history check once missed its 120 s for an advertiser's final reads. Each breakdown took 13 to 20 s.
- A worker's signal to stop is lost if it arrives in a finalizer. Python prints the exception, and the job runs to its end.
- The four advertisers of `tests/backup/story.py` all fall into the first of its two partitions.
