# Checking relisting, forgotten merges and sums on real nodes

A model that wrote none of the code ran what the authors had not. The machine's 32 cores were shared, with a load average of 20 to 170.

| Check | Result |
|---|---|
| All archives of five old minutes were given up, and put back two at a time on random nodes. The leader or another node was killed, paused or lost power 9 to 11 times, while clients sent about 290,000 live, late and repeated events. Once each: archives alone, with their blocks, as a bucket's objects, and spread. | Held. Counts, sums, a view and the audit were right, no version fell, and two invoices together billed each event once. |
| Nine nodes and a spread partition. Its home forgot the merges of six scattered archives, and their holders had deleted them. | All six were written again, and the audit passed. |
| The same, with a cut of retention through those archives in the forgotten time, twice | The same. In the first run, status still named the lost files at the moment that the audit passed, and the script did not look again. The second waited for status too, which was clean. |
| The twelve scripts of bugs 1004 to 1006, 1016 to 1021 and 1023 | Held three times in three. |
| 37 older scripts | 36 held. `copy_put_back_stops_saving` has no verdict, as on 0.6.0. |
| `checks/release`, seed 1, with sums of nine places | Every promise about counts, sums and invoices held. Two about freshness failed: see below. |

**What failed in the check itself.** The first relisting run passed without a load, since its sender took 202 for a failure and repeated one event. It now requires 5,000 saved events.

## Bug 1284: a new stripe was silent for about 18 s (open)

In the release check, 58 of 3,362 answers were stale, and two advertisers had no fresh answer for 19.6 and 15.7 s. The limit is 15 s. The answers said that they were stale.

The longest stop began 12 s after the last fault had ended, in the middle of four resizes of one partition within 20 s. The home reported that one new stripe was "slow to answer, or has no leader",
until the coordinator moved that stripe. One of its nodes had just reported a slow processor, and the load average was about 150.

The cause was not found, and the run was not repeated. The crowded machine may explain it, but the check saw no stall of its host. No test shows it yet.
