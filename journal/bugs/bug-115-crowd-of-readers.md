# Bug 115: a crowd of readers that connects at once slows live counting

**Status:** open on slow cores. With a whole core for its three nodes, [its test passes](../ci-runs.md), and the slowest request took 1.3 to 1.6 s of the 3 allowed in four runs.
With three spinning processes there, which leave the nodes about half of it, 28 to 37 of 40 requests were late in four runs of four. So the test has its mark again.

In the first 4 s, each node's own process then got about 6% of the core. Its serving process got 4%, and its fork server 6%, as in
[bug 117](bug-117-backlog-delays-live-senders.md#just-after-a-start). No further fix was tried. What follows is older.

## Who found it

A model that read the docs, the journal and the code.

## How it showed

With three nodes on one core and 12,000 streams connecting, 19 of a light sender's 40 requests were not saved within 3 s.

## Cause

The node handed each reader over as it accepted it, so the kernel's queue filled, and senders stood in it behind readers. The serving
processes also leave a node about a tenth of the core.

## Fix

Readers wait unopened, as senders do ([bug 111](bug-111-timeout-storm.md)), and take turns with them. One that has left is not handed over.
In four runs on a busy machine, 0, 5, 10 and 10 requests took over 3 s.

While a node waits for a core over 40% of the time and over 100 readers of a heavy token wait, it hands them over in a quarter of the
usual time, oldest first. It then starts another serving process only once the others have eight times their usual connections.

## Test

`tests/gateway/test_arrivals.py` and `test_pools.py`. `tests/known_bugs/test_115_crowd_of_readers.py` has the whole case, and is not strict.

## Options and wrong guesses

With one serving process for each node, three runs of three passed, against one of three without that limit (21 and 19 requests failed).
The test confines nodes that had counted four cores at their start, so each starts three. The limit was not kept, since a node with spare
cores needs those processes, and open streams never move to a later one.

Of 40 requests, so many took over 3 s on four cores of a busy machine:

| Change | Each run |
|---|---|
| Neither | 31, 33, 33, 31, 34 |
| No new process while the node is starved | 20, 16 |
| Slower handovers | 7, 21 |
| **Both** | 0, 0, 0, 0, 0 |

## Cost

A crowd gets into a starved gateway more slowly, and may stay in fewer processes. Not timed: `python -m benchmarks.front readers` was not run again.

The latest measurements, and today's design, are in [floods](../floods.md).
