# Bug 393: with very many campaigns, a new view stalled a spread partition

## How it showed

With 1.2 million campaigns in one minute, a new view took 50 s on a busy machine, and status said that the home's nodes had
"failed repeatedly". The counts were right. When it was repeated on three nodes, with two stripes and a view by campaign and
country, the view was not in force after 120 s, and the home had gone through 19 terms.

## The cause

`benchmarks/turns` logs the long turns of each loop. Five places handled the whole sum of the stripes' counts in one turn:

| Place | Its longest turn, with four times as much work as cores |
|---|---|
| A new fold took the sum over | 2.8 s |
| Each replica applied a minute's `Recounted` record | Not among the six longest |
| A checkpoint exported both sums | The same |
| `Enforce` added the sum to the recount | Never reached |
| A thread added up the stripes' counts, and held the interpreter lock | Not seen by a clock of the loop's CPU time |

I had suspected only the second and third. They begin a takeover, but the first keeps it going: each new leader and standby
builds a fold, is silent for seconds, and is replaced.

## The fix

- **A sum is a list of packed pieces that never change, and one small counter** for the latest rows. At 8 MiB that counter is
  packed into a further piece. A checkpoint only joins the pieces' bytes, and reading one decodes no row.
- **A fold or a recount copies the pieces in slices,** and meanwhile gets each further record. Sums only add, so order is no matter.
- **A worker merges the pieces** once they have doubled in size. Only a sum whose rows keep coming back ever needs that.
- **A minute takes many `Recounted` records,** of 32,768 rows each. They are cut by a hash of the name, and the timeline keeps
  the next hash, so a new leader goes on where the last one stopped.
- **The step's worker adds up the stripes' counts** at a closing.

| Rejected | Why |
|---|---|
| Export the sum in a thread | The export holds the interpreter lock, and the sum changes meanwhile. |
| Only pieces, and no counter | Every replica of every spread home would keep a worker merging: by estimate, three times the CPU of today's loading. |
| One large record, applied over many turns | The rounds behind it would wait for seconds. |

In two runs with about three times as much work as cores, the view was then in force after 16 and 19 s, with no takeover. The longest turns took 142 and 113 ms.
Beside the second, a partition with one log took 9 s, and had a turn of 149 ms.

## What was left

An order with a `notice` exported the old and the new counts of all open windows in one turn, also on one log. It now takes one minute
at a time. See [bug 543](bug-543-views-deposed-a-spread-partitions-leaders.md).

## Tests

`tests/timeline/test_many_rows.py` counts the rows that each turn handles. `tests/simulator/test_many_rows.py` makes the
pieces tiny, under all faults.
