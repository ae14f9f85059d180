# Trying to break the upgrade to 0.7.0, and the mark

A model that wrote none of the code ran what [the levels](writing-two-levels.md) and [the second sync](second-sync.md) had left untried. Each case ran once, on real nodes, at load averages of 55 to 180 on 32 cores.

| Case | Result |
|---|---|
| Power cut of 0.2.0 to 0.6.0 with an invoice, a staged or running replay and, from 0.3.0, a bucket | Counts and raw records were whole. The replay was activated, and the next invoice had its credit. |
| 0.3.0 and 0.5.0 under TLS | A new node was refused while old ones ran, and took over once they had stopped. |
| 0.6.0 nodes at level 4 or 5 | The same |
| A restore of 0.5.0 or 0.6.0 that was cut short | It was refused until `finish-upgrade`, and then ended with the right counts. |
| Folders of 0.3.0, 0.5.0 and 0.6.0 without their metadata store | `--recover-metadata` kept every event. |
| An accepted lost file and `trust-disks` at level 6, with one, two or three new nodes | Both releases then gave the same counts. |
| History check from 0.6.0: etcd, failing disks, spread partitions, a power cut at each step of finishing | Passed, with 1.9 million events |
| The same with a bucket and TLS, and a kill at each step | Failed by a fault of the check: an added node got the tripwires' command without their folder. With that mended, a shorter run at a third of the rate, with chosen faults, passed. |
| Release check from 0.6.0, with 34 faults and restarts | Every promise held, and every planted fault was caught. |

## A garbled mark

With `log/synced` zeroed on one node, the cluster came back by itself. On two or three it waited for `trust-disks`, also after a clean stop, and then had every event. Under 0.6.0 such damage went unnoticed.
That is the price of the fix: a disk that zeroed its mark may have zeroed its last batch too. A power cut can cause it only on disks that tear a sector, and those can also tear acknowledged bytes of the log.

## The replaced script

`test_a_zeroed_batch_is_not_given_up_although_nothing_else_remembers_it` fails in both its cases on nodes of 0.6.0, so it is as strict. It now also requires that a node has its mark open, since "all open marks are synced" was true of none.
The old script still shows a loss if it puts back a mark that had been synced. That is [a disk that goes back whole](bugs/bug-012-disks-go-back-unwitnessed.md).
