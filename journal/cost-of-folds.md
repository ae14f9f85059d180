# What folds and steps cost with short turns

**Problem.** Short turns make entries small, and each holds a batch from every gateway. `benchmarks/entries.py` folds and steps
through such entries without a cluster. An entry of 66 events takes 115 µs and about 200 Python calls, so that much is fixed.

## Folds

Entries of 25 ms from six gateways, in ns for each event, by how many are folded in one call:

| Overwritten between calls | 1 | 2 | 3 | 6 |
|---|---|---|---|---|
| Nothing | 185 | 177 | 187 | 195 |
| 8 MiB | 192 | 176 | 190 | 202 |
| 64 MiB, as on a busy machine | 312 | 264 | 276 | 249 |

**I first measured with warm caches, and found no gain.** The fixed cost is mostly the interpreter's and NumPy's code
coming back into the cache. Groups end at 1 MiB of rows, beyond which their own columns leave the core's cache. Only a
follower can wait for a group, since a leader's answer says which events are pending.

| Change | Gain by itself |
|---|---|
| Groups, on the standby | 312 to about 260 ns |
| IPv4 addresses stay numbers, for the rules and the archive | Instructions for each event: a fold 2,215 to 2,104, a step 6,260 to 6,065 |
| Unpacking takes an absent column in one step, predicts UUIDs and addresses, and prints 16 digits at once | 57 to 46 ns, in each of the three folds |
| The next table of ids is cleared a page at a time, and so can have huge pages; spare tables fit more loosely; a run is built in the heap | Beside its control in a cluster: ids in the nodes 412 against 501 ns, steps 1,251 against 1,309. Another cluster with the same code for ids gave 476, so this is near the noise. |

A growing table had small pages, because the first batch touches all its slots, and 15 fresh huge pages hold the loop for up to
100 ms. Each small page then faulted twice, once read and once written. The price is that a huge page's first touch now comes more
often: in `benchmarks/fast_path.py`, with six folds in a turn, p99.9 went from about 7 to 18 ms on this virtual machine.

**What is left** is mostly native, and waits for memory: one slot and one filter line for each id, and one cell for each
event. A step's ids cost a quarter as much as a live fold's, because half a million can be sorted first. Moving the remaining
NumPy calls into C would save about 40 ns, by the samples of their lines. I did not build that.

## Steps

A step is as flat as [before](cost-of-steps.md). Of Arrow's 210 ns for writing, 60 are zstd on `user`, 25 zstd on other columns,
and the rest is spread over fifteen columns. A Parquet writer of Kestrel's own might save 100 ns. I did not build it: the
read-back would then compare Kestrel's writer with Kestrel's reader, and prove less.

[Sorting in place](memory-of-steps.md) was the one clear gain.

## Beside 0.2.0

A third of the standard load on three nodes and two partitions, both versions at once on a crowded machine, one run of 90 s:

| ns for each event | Now | 0.2.0 |
|---|---|---|
| Two folds | 945 | 821 |
| Steps | 1,017 | 1,022 |
| Files and replays' bookkeeping, without their share of sockets | 506 | 807 |
| Other workers | 94 | 318 |

**Folds and steps are over their budgets**: the smaller batches of short turns took all that they gained.
