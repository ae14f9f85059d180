# A budget of memory for views

## The problem

A key takes 120 to 160 bytes in a tally, and three folds hold every open minute. The limit of 10,000 keys is for each advertiser, and few reach it. So at the standard load a view of a unique
field took 308 MiB for each fold and minute, and a sum with two small views 108 MiB. The default lateness keeps eleven minutes open, and each run encoded all of them again.

## The decision

When a counter's views outgrow their budget, all their tallies go to the *shelf* (`counting/shelf.py`), and counting goes on in empty ones. The shelf compresses them by window, three keys for each
row that is added, so no call pauses. A read brings its window back. Rows only add up, and overflow doesn't depend on the order, so no answer changes.

- **The budget** is 64 bytes for each record that the tallies have added up, between 32 and 160 MiB. Tallies whose keys repeat save work, and keep their minute. Others go early.
- **The digest of a view is linear** in its counts. The two paths shelve at different moments, and must agree without unpacking anything. Only windows that may have overflowed are unpacked for it.
- **A run stores the shelf as it is,** and a new fold takes it so.
- **A closing** unpacks, sorts and writes some 65,000 rows at a time.

## The options

| Option | Why not |
|---|---|
| Drop a minute past the budget, and count it from the archive when it closes | Provisional reads would lose rows that the contract promises. |
| Map the tallies from files | The loop would wait for page faults, and each fold would write 300 MiB a minute. Not built. |
| Sort records in chunks, without tallies | It might save 600 ns an event. But each read would scan the unsorted rest, and stripes need tallies anyway. Not built. |
| A standby without views | A third of the folds' cost, but a takeover would wait for a recount of all open minutes. |

Compression of made-up windows, on a busy machine. Each cell has nanoseconds and bytes for a key, in windows of 60 and then 5,000 keys.

| Keys | zstd 1 | zstd -1 | **zstd, fast with a small table** | LZ4 |
|---|---|---|---|---|
| Publisher and server | 284, 7.5; 152, 5.9 | 188, 10.3; 136, 8.2 | 273, 8.5; 137, 6.9 | 73, 9.9; 59, 7.3 |
| UUIDs | 265, 22.7; 170, 20.8 | 166, 39.6; 112, 38.4 | 219, 24.1; 138, 20.6 | 97, 39.5; 78, 38.2 |
| Country and device, with a sum | 256, 13.1; 154, 9.8 | 181, 14.5; 142, 11.8 | 281, 12.9; 143, 9.4 | 91, 20.9; 85, 18.5 |

LZ4 takes half the time and up to twice the memory, which is what the shelf is for.

## Results

`benchmarks/measures.py none|unique --sixth --no-replay --history 0`: one partition's share of the standard load on three nodes, one run each, on cores of their own.

| Lateness, and length of the run | | Peak memory | Freshness p99 | Events for each CPU-second |
|---|---|---|---|---|
| 10 s, 100 to 120 s | Nothing declared | 1,132 MiB | 198 ms | 89,828 |
| | A view of nearly unique keys | 1,293 MiB | 194 ms | 68,002 |
| 4 minutes, 380 s | Nothing declared | about 1,380 MiB | 198 ms | 82,111 |
| | A view of nearly unique keys | 1,986 MiB | 200 ms | 63,243 |

Before, that view added 1.4 GB for each partition at a lateness of 10 s. One fold's minute fell from 308 to 36 MiB.

`tests/measures/test_rows.py` compares shelved and unshelved counters. The simulator passed seeds 1, 2 and 4 to 19 with budgets of 0 to 30,000 bytes.

## What I got wrong

- **A read now changes the counter.** One that failed halfway would have lost a window's rows unnoticed. Such tallies now refuse all further work on views.
- **An overflowed window's name is empty,** and Arrow took it for null.

## What remains

- The shelf is in memory, so it grows with the open minutes: 7 to 25 bytes a key. With UUIDs at the default lateness that would be about 600 MB for each fold. Its windows could lie in a file.
- A change of rules recounts the open windows, and sends the node up to two minutes of rows uncompressed.
- The unique view was not run again at the full load, nor at the default lateness.
