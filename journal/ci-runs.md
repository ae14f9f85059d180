# Full runs of the tests since 0.5.0

CI refused four submissions in a row, each for different tests that fail only now and then.

## Full runs

Apart from the first, each is `.ci/run` in a fresh clone, on 32 cores that other work kept at a load average of 20 to 140.

| Commit | Result | Failure | Cause |
|---|---|---|---|
| `f7911baa` | None of 6,252 failed, on 10 workers and without CI's other stages | | |
| `6a0481f4` | 2 failed | `backup/test_round_trip.py` | Its backup of "a newer Kestrel" had format 5, which level 6 writes. |
| | | `control/test_coordination.py` | [Bug 622](bugs/bug-622-trimming-dropped-old-fields.md). A pause for garbage collection was my wrong first guess: those took at most 0.42 s. |
| `36ffc245` | 17 failed | 13 in `storage/test_failing_calls.py` and `node/test_unreadable_log.py` | Their hook overwrote the default of a new argument of the log, so no node started. |
| | | `backup/test_updates.py`, `dashboard/test_failures.py` | They need a cluster that goes back unnoticed, and the machine's memory now notices. They clear it, as a power cut would. |
| | | `gateway/test_cluster.py` | It didn't know of a new endpoint for ingest tokens. |
| | | `simulator/fleet/test_stripes.py` | A fix in `644bb3be` asked every replica for a missing file, so planned stripes all took runs from the overloaded holders. Runs are now exempt. 13 seeds of 16 failed before, and none after. |
| `ac442d96` | 5 failed | Two in `simulator/test_stripes.py` | The simulated view lacked an attribute that a fix had begun to use. |
| | | `serving/test_stream.py` | An answer's age now covers its last wait in the gateway, so it turns stale that much sooner. |
| | | `dashboard/test_true_figures.py`, **by chance** | [Bug 672](bugs/bug-672-note-missed-while-the-page-opens.md) |
| | | `backup/test_disasters.py`, which had passed **by chance** | A third cluster that goes back. Any node that starts deletes the machine's memory of folders that are gone, which probably let it pass before. |
| `f32f7024` | 36 failed | 35 in `simulator/fleet` | The simulated log lacked an attribute that a fix had begun to use. |
| | | `backup/test_disasters.py` | As above. This run began before that was mended. |
| `3cad09c5` | Passed | | |
| `61b8ba6e` | Passed | | |
| `f2a322f6` | Stopped at 71%, without a failure | | |
| `f2a322f6`, in CI itself | 2 failed, **by chance** | `billing/test_limits.py` | [Bug 700](bugs/bug-700-unread-spend-stays-held.md) |
| | | `node/test_workers.py` | The test's fault: on a *fast* machine the worker read too much between two of the pacer's looks. All my runs had been on a busy one. |
| `f2a322f6` | Passed | | |
| `9dfd083d` | 4 failed | Three in `measures/test_history.py` | Its rig didn't draft an invoice again, as the leader does since the fix of bug 524. |
| | | Bug 568's test, **by chance** | It deleted three copies one by one, and a node repaired the first meanwhile. Seven files of tests now stop the nodes for that. |
| `78fc9b83` | 3 failed | The same three | This run began before they were mended. |
| `09396ac9` | Passed | | |
| `406f6446` | Passed | | |
| `406f6446`, beside that run | Passed | | |
| `ca9b5d40`, on an idle machine | Passed | | |
| `ca9b5d40` | Stopped at 99%, after 1 had failed | `control/test_live_changes.py`, **by chance** | Probably [bug 769](bugs/bug-769-slower-newcomer-got-no-work.md) |
| `d41f456c` | Passed | | |
| `d41f456c`, in CI itself | Passed, in 995 s | | |
| `d41f456c`, at a load of up to 135 | 4 failed, all **by chance** | Two in `node/test_hanging_identities.py` | [Their replays starved](proving-chance-failures.md) at idle priority. |
| | | `control/test_safe_to_go_on.py` | Its wait of 1 s ended before the nodes' next reports. |
| | | `storage/test_files.py` | [Bug 841](bugs/bug-841-closed-network-kept-serving.md) |
| `0ab7b7af` | 4 failed | `loading/test_kafka.py` | It gave `--topic` twice, which is refused since `25153df0`. |
| | | `simulator/test_clocks.py` | A new test, which `9f55301d` mended |
| | | `loading/test_kafka_losses.py` | It fails alone on that commit too, and passes on `2c3466b8`. |
| | | `measures/test_history.py` | Its model read block lists from the timeline, which since `c8ff1dec` forgets those of expired minutes. |
| `c93603a5` | Stopped after five minutes, for a newer commit | | |
| `401647c6`, the first with spread partitions | Passed, in 25 minutes | | |
| `49653c21` | Passed | | |
| `ca4b40d1`, beside that run | 3 failed, **by chance** | `cli/test_commands.py` | [Bug 867](bugs/bug-867-ctrl-c-gave-a-traceback.md) |
| | | `gateway/test_rejections.py` | [Bug 866](bugs/bug-866-new-fold-read-a-replaced-log.md) |
| | | `billing/test_overtaken_replay.py`, spread | [Bug 868](bugs/bug-868-set-up-races-on-a-spread-partition.md) |
| `6678d206` | Stopped at 99% of its first stage, without a failure | | |
| `21721d37`, in CI itself | Passed, in 1,552 s | | |
| `21721d37`, on 24 cores | Passed | | |
| `0c95e53a` | Passed | | |
| `6243cd2d` | 1 failed | `billing/test_adjustments.py` | Its fake client lacked the transport that the fix of bug 965 had begun to use. |
| `c46075d4` | Still running when this was written | | It began before that fake was mended. |

## Repeats

Each test ran 30 times beside that other work, without cores of its own.

| Test | Passed | Cause of its earlier failure |
|---|---|---|
| `test_flood_of_handshakes.py` | 30 | Probably [bug 670](bugs/bug-670-light-address-waits-for-a-floods-rest.md), which was fixed first |
| `test_overloaded_partition.py`, bodies of over 1 MiB | 30 | Probably [bodies that were refused whole](proving-chance-failures.md#the-overloaded-partition) |
| `upgrade/test_under_traffic.py` | 30 | [Not found](proving-chance-failures.md#the-upgrade-under-traffic). A failure now names the broken check, and keeps its record. |
| The feed's loss with 0.1.0's files | 30 | Probably [bug 452](bugs/bug-452-feed-misses-emptied-windows.md) |
| The repeated order | 30 | Probably [bug 456](bugs/bug-456-an-order-overlooks-a-young-log.md) |
| The tests of bugs 272, 380, 388 and 393 | 30 each | |
| `test_long_reads.py`, and bug 388's with its limit back at 8 s | 30 each | |
| Bug 115's | 29 | [It fails on half a core](bugs/bug-115-crowd-of-readers.md), so it has its mark again. |
| Bug 117's | 28 | [Fork servers that are still loading](bugs/bug-117-backlog-delays-live-senders.md#just-after-a-start) take most of its slack. It has its mark again. |

The overloaded partition's test passed another 30 times in 30 on `8c403b54`, beside a full run.

In the run in which both of the last two failed, I had by mistake started a second copy of them on the same core.

A scrub's test failed once outside these runs. That was [bug 671](bugs/bug-671-damage-counted-twice.md).

A test with a strict mark fails CI if it passes. All 18 failed as expected in 20 runs of 20.

To see whether more tests rely on another cluster deleting their machine's memory, 55 that replace folders ran with that deletion turned off. All passed.

One cluster found its port taken. A tester's script was using the suite's range of ports without its locks, which is the likely cause.

## Provoking failures

Waiting for luck found too few. So the tests ran with their processes paused at random.
That found [five more kinds](chance-failures-in-process.md) among the tests without real nodes, all faults of the tests.

With real nodes, 1,588 of 1,595 passed. [The seven failures' causes](proving-chance-failures.md) were shown later. One was a bug in the product.
The tests of upgrades and packaging, and those that need cores of their own, were left out. `billing/test_limits.py` passed 31 times in 31 after its fix.

CI sets `CI=true`, under which Hypothesis draws other examples. My runs do so from `78fc9b83` on.

## On slower cores

| Test | Spinning processes | Result |
|---|---|---|
| `test_long_reads.py`, twice each | None, one and two on the nodes' core | The slowest read took 7.5, 9.1 and 9.2 s, of the 10 allowed. |
| `test_overloaded_partition.py` and `test_flood_of_handshakes.py` | One on each of their four cores | Passed twice |
| 3,694 other tests, in two runs | None, but about two workers for each core | None missed a limit of time. |

The long reads have more slack than it seems. A crowd's reads are refused after a fixed 6 s, and only the rest depends on the core.
The test did fail once, with 21 of 900 reads unanswered, on a shared core at a load average of 55.

## Cores of their own

Tests of floods confined their nodes to a core that every other worker also used. They now have the mark `alone`, and run last, each on five cores.
[Their loads and limits are unchanged](replaced-tests.md). Bug 111's failed its first run that way, so that bug is open.
