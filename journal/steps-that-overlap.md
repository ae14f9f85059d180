# Steps that overlap

**Problem.** A step wrote its files, then copied them, and waited for its slowest part and up to 2 s for a third copy. A log of 333,000 events/s kept its steps
[50 to 90% occupied](spreading-by-default.md#what-is-left), so one slow machine made a backlog, and credit was cut.

## Options

| Option | Verdict |
|---|---|
| Each shard publishes by itself, with a new record | Rejected on paper. `archived` is one position, by which replays, backups, receipts and runs of ids all go. And it would gain nothing: ids are spread evenly, so a shard that can't keep up slows its advertiser in any design. |
| One large step, written and copied in slices | Not built. It needs no change at the home, but shards still meet after every few slices, and the last copy is never hidden. |
| **Up to four steps at once, published in order** | Chosen. No record changes. A shard begins its next part once it has written its last, whatever the copies and the other shards are doing. |

So a partition goes at its slowest shard's *mean* pace, and no longer at the slowest of each step. Shards meet at closings and resizes, while a file is absent or deferred, after a failure, and for whoever wants `Home.stepping`.
They need not meet at amendments: a step is also given its log's unpublished archives. Without those, the simulator finds wrong counts.

- **A stripe answers twice,** when it has written its part and when that has its copies. The second request repeats the first, so a new leader simply does the part again. This needs level 7.
- **A closing counts the stripes' archives while they are copied.**
- **If a step is not published, those after it are dropped.** The worker keeps its duplicates of four steps, so it does them again without a new fold.

## What it gains

Simulated seconds to archive twelve full steps for each shard, with `seconds_to_catch_up` in `tests/simulator/test_overlapping_steps.py`. Writing and copying take 1 s each, so the floor is 13 s. One seed each.

| | One at a time | Four at once |
|---|---|---|
| One log | 24.1 | 14.0 |
| The same, when a quarter of the writes and copies take three times as long | 36.1 | 20.2 |
| Three stripes | 31.5 | 14.8 |
| The same with those slow quarters | 59.8 | 21.7 |

This was not timed on real machines. It saves waiting, and no CPU.

## The third copy

| Option | Verdict |
|---|---|
| Never wait | Rejected. Of two equal machines one is always second, so every step would cost a `Placed` record, and status would always show a missing copy. |
| **Wait briefly, and only for a node that was on time before** | Chosen: 0.1 s plus a quarter of the second copy's time. Files under 8 MiB in all get 1 s. |

Before, "on time" meant within 2 s, so a machine at half speed was waited for in every step, and a compaction waited up to 60 s. Now it is waited for once. Its copy goes on, and the file replicator lists it.
For 10 s status doesn't report that copy as missing, or a busy cluster would always look degraded, and no drain could begin. `cluster wait` does wait for it, unless the file is newer than the command.
 A copy of 16 MiB or more that a node has just verified is not read again for the listing. These gains were shown in tests, and not timed.
