# Full runs of the tests since 0.5.0

CI refused three submissions in a row, each for a different test that fails only now and then.

| Commit | How | Result |
|---|---|---|
| `f7911baa` | All tests on 10 workers, without CI's other stages, at a load average of about 15 | None of 6,252 failed, in 19 minutes |

## Tests that failed by chance

| Test | Cause | Since then |
|---|---|---|
| `test_flood_of_handshakes.py` | [Bug 670](bug-670-light-address-waits-for-a-floods-rest.md), with other work on the nodes' core | Passed 14 of 14 with `-m alone` |
| `test_overloaded_partition.py`, bodies of over 1 MiB | Not found | Passed 6 of 6 with `-m alone` |
| `upgrade/test_under_traffic.py` | Not found. A failure now names the broken check. | Passed once |
| The feed's loss with 0.1.0's files | Probably [bug 452](bug-452-feed-misses-emptied-windows.md) | Passed once |
| The repeated order | Probably [bug 456](bug-456-an-order-overlooks-a-young-log.md) | Passed once |

## Cores of their own

Tests of floods confined their nodes to a core that every other worker also used. They now have the mark `alone`, and run last, each on five cores.
Their loads and limits are unchanged. The tests of bugs 115 and 117 each passed 6 of 6 runs that way. Bug 111's failed its only run, so that bug is open.
