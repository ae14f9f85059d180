# What is left in the ledger's row for files

**Problem.** "Files, and replays' bookkeeping" cost about 1,000 ns an event after [the first pass](cost-of-files.md), against a
budget of 250. It now costs about 700. **The budget is still missed.**

**Method.** The ledger, on three nodes with two partitions, a third of the standard load and of its history, for 60 s. So a partition
has its standard load, and a replay ends about every two seconds. No activation falls in that time. The ledger divides a pool's
threads by where they are seen, which is mostly where they wait, so each job was also timed by its thread's CPU clock. The runs
came in turn on a busy EPYC of family 26, and stages that had hardly changed fell by 10 to 15% between the first and the later ones.

## What limits it

Waking up. A job on a thread cost 0.2 to 2 ms, a sync about 0.3 ms, and cold Python five times what it costs warm. No part is a fifth of the row.

| ns for each event | Before | After | Change |
|---|---|---|---|
| Receiving copies: threads | 142 | 109 | One job for each chunk, which also begins and ends the file. A sync every 8 MiB, not every chunk. A step's small files come with the request, and a new file isn't looked for first. |
| The same: jobs in a minute | 1,077 | 405 | |
| Sending copies: threads | 43 | 32 | Fewer pulls |
| Copies: the loop | 46 | About 33 | |
| Scrubbing: threads; the loop | 50; 26 | 29; under 7 | 4 MiB in each job, and one rest, at the same pace: 508 reading jobs became 129. |
| Pickling a replay's task | 36 | 6 | See below |
| Finding files by their minutes | 37 | 19 | Each day keeps its end, and the table its size. |
| Reading the lists in force, for `GET /v1/epochs` | 15 | 0 | Kept until another epoch is in force |
| The pacer | 46 | 19 | Hardly changed at this load. The sampler probably charged it with the tick's wake-up. |
| Queries' way to their worker | 167 | 136 | Not changed, but for the pickling. The ledger counts it here. |
| Applying entries to the timeline | 54 | 32 to 45 | Not changed. It is the folds' work. |
| **The row** | **972** | **706** | |

**Pickle searched every module for each job.** `msgspec.UNSET`, in a partition's settings, names no module of its own. That took 0.1 ms
warm and 0.3 ms more cold, for every task, step and audit. I first blamed the tasks' lists of files, and sent tasks as MessagePack. A test
of each argument by itself found the cause, and that change was dropped.

## What a replay costs the nodes

Each has about four tasks in a partition, so larger tasks have little to give. For two partitions and three nodes:

| From the samples | ms |
|---|---|
| Following the order, planning, four tasks each and their records | About 20 |
| Answering the benchmark's polls for its progress, with their reads of the metadata store | About 20 |
| Checking the order, and writing its list of 250 networks | 8 |
| Three copies of that list in each partition | About 6 |
| Each node's mirror of the metadata, written twice | 9 |

A real replay pays that once. Its cost is the copying of blocks, which the first rows cover.

**A second design: short lists stay in the order.** With `INLINE_BYTES` at 16 KiB, not 2, the standard rules need no file. The row
fell from 706 to 648 ns. It was left, since every node holds every order for ever: a feed of a list of that size would make the
metadata eight times as large, to save a cost that only back-to-back orders have.

## An activation

It adds the `recount` worker, on the leader and on the standby, and the comparison in `audit`: 0.95 s and at most 1.1 s for each
partition. `perf` shows the recount as flat as a replay, whose scan it shares, and about 14% reading. Neither was changed.
Giving the standby the leader's subtotal would halve the first, but its counts would no longer be its own.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| Reading a chunk once for both replicas | 15 ns | A cache, for two requests that needn't come together |
| Sending a query's job without a task of its own | 7 ns | Most of its cost is waking the worker. |
| Scrubbing no file in its first hour | 30 ns, in short runs only | Damage to a new copy would go unseen for that long. |
