# Checking spread partitions

**Problem.** Bugs 500 to 502 and 534 needed combinations that no test had. The aim was 2,000 simulated seeds, the history check's disasters, and the tests of backups and lost disks, all on spread partitions.
Most runs shared 32 cores with a load of 80 to 150.

## The simulator

`python -m tests.simulator --upsets mixed` draws one of four stories for each seed. Three seeds in four have an added type, sums and a view.
`tests/simulator/test_upsets.py` plants bugs 500, 501, 502, 534 and 538. The story `draining` caught 501 in 6 of 8 seeds with five machines.

**2,000 seeds were run, 2000 to 3999,** on five successive commits up to `d41f456c`. A seed took about 15 s of CPU.

Four failed, all in the new check of a file's holders. It wrote off the copy of a node that had left a log, even if the same process came back. Two were traced to that, and all four pass with the corrected check.

Seed 3088 failed too, and looked like a click missing from a view. A home's log had gone back to position 100, and its checkpoint to 114, which held a closing at 111.
The oracle forgot that closing, and the partition rightly kept it and counted the click as late. The oracle now goes by the checkpoint, and the seed passes.

In seed 3627, stripes opened before their log had a time. The oracle took their barrier at minute 0 for none, and so a click for late. It passes with that corrected. No other seed failed.

## The history check

All runs had `--etcd --spread`. Seeds 5 to 8 had 2 partitions and 1,000 events/s. In those four, no answer was wrong and no event was lost.

| Seed | Disasters | Result |
|---|---|---|
| 4 | 3 | The check crashed: with `--spread`, `clock-of-leader` could have no node to choose. That is fixed. |
| 4 again | 5 | **No verdict.** A sixth, probably `hang-rule`, did not end in time, and the run was stopped during its final reads. |
| 5 | 14 | **Failed twice.** `disks-by-wait` took over 150 s. `lose-archive` met [bug 753](bugs/bug-753-lost-archive-hides-a-spread-partitions-windows.md). |
| 6 | 3 | **Failed.** `hang-rule` took over 150 s. The cluster did recover. |
| 7, as the load fell to 40 and less | `lose-archive` and `hostile-parameters`, three times each | Passed, but with a check that overlooked bug 753. That change to the check is reverted. |
| 8, likewise | `hang-rule` and `disks-by-wait`, twice each | Passed |
| 5, for 1,700 s on `49b1ed3f` | 25 | **Failed,** at a load of about 100. Verifying an invoice took 29 s at idle priority, so the final reads never ended. Five advertisers were stale for 30 s in `crash-beside-dead`, and status showed bug 877. |
| The same on `401647c6` | 45 | **Failed** only in its final reads, for [bug 865](bugs/bug-865-verifying-takes-minutes.md). So 19 of 24 logs were checked. |
| The same on `21721d37` | Not counted | **Failed** at a load of 55, for [bug 902](bugs/bug-902-refilling-small-files-is-slow.md). |
| The same on `b104e562` | 42 | Passed, with 1.6 million events and all 24 logs. |

## The tests of real clusters

`tests/spread.txt` has 193 tests, which took 11 minutes on five workers. They showed no bug. Five tests or fixtures assumed one log, and were changed. `tests/spread.py` explains the two that it skips.

A later run passed 190 and failed one, **by chance**. A test of backups needs a file of over 1 MiB, and two stripes and two steps had cut its 3.2 MB into four. Its ids now have one share.

Ten more runs on six workers took 8 to 11 minutes each. Six passed, the last two among them. The other four failed one test each, for [three faults of the tests](proving-chance-failures.md), and two of those runs were stopped early.
The list is now the last stage of `.ci/run`, where it takes five minutes.
