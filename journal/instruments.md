# Instruments for the front, the ledger and separate machines

The problem: the faults of 0.2.0's front had been shown with throwaway scripts, its ledger was made by hand, and a run on separate
machines took a page of commands. None could be repeated on a new commit in minutes. Every script here starts a cluster of any
version and uses the generator of 0.2.0, so that a change to the generator can't pass for a gain.

## Accounting

| Mended | Why |
|---|---|
| A worker's kind comes from its process name, `kestrel-LANE` | A forked worker may keep its parent's command line. An unnamed one counts against the cluster, so a mistake can't flatter. |
| Memory is PSS, read every 5 s on a thread | Summed RSS counts a warm parent's pages once for each worker. Reading PSS walks the page tables, so not twice a second. |
| `streams_moved` beside `streams_broken` | On 24 machines 0.2.0 "broke" about 12,000 streams in a run. Of 11,969 in one run, 11,702 had followed a referral. |

The imitated faults had silently stopped working halfway: they wrapped a method that had been renamed, and Python only prints an error
in `sitecustomize`. The test now looks for that line.

## Loads for the front

A load is only useful if 0.2.0 fails it. Three of my first versions did not:

| Load | First try on 0.2.0 | Why | Then |
|---|---|---|---|
| `stalled` | Harmless with heads of 1 MiB and of 16 MiB | Small bodies kept a quarter of the budget | 512 KiB: all 200 batches waited up to 25 s |
| `spike` | Normal after 3.5 s | Senders had an event only every 20 s, and 12,000 on one address probably ran short of ports | An address each, and an event every 10 s: no 429 at all, and normal after 23 s. It is milder than the load that first showed the fault, which had not ended after 42 s. |
| `overload` | 9,000 saved of 100,000 | The number of requests did not fall with the rate | 33 events in each request. The ladder also stopped too early, which gave "140% of capacity". |

`turn` takes the difference between 2 and 12 turns a second, which leaves out timers. It gives 37 to 62 ms for 0.2.0, by machine, where the
difference between two beats under the standard load had given 30. Turns that come so rarely find cold caches, and a front that sends
light traffic at once makes a round for each gateway. So compare it only on one machine.

`readers` can't run on eight cores: the generator fell 22 to 54 s behind. It needs about ten for itself.

## The ledger's sampler

py-spy came first. It blamed the bare event loop for 2,300 to 2,800 ns of 11,300 to 14,600, because it counts a woken thread that
waits for a core as running. Twelve copies at 100 Hz also overloaded an 8-core machine. Now each node samples itself, from a timer on
its main thread's CPU clock, and the same frame gets 520 to 750 ns. Other threads get their CPU time from the kernel, divided by
their stacks. A run begins on a whole minute: whether a replay's activation fell into it had moved "other workers" between 113 and 1,458 ns, and bytes to disks by 100.
I reported a rise of 170 bytes for each event before I saw that.

## The floors

Most of the ledger's floors were estimates. `python -m benchmarks.floors`, three runs on two quiet machines of family 26, in ns for each event:

| Stage | Floor used | Bare work measured | Verdict |
|---|---|---|---|
| Decoding and packing | 170 | msgspec only checking the JSON: 216 to 337. LZ4 over the raw lines: 175 to 227. | Low. Only simdjson's 71 is under it, and that packs nothing. |
| Log protocol, RPC, event loop | 150 | 120 frames in each of 40 turns a second, without wake-ups: 118 to 123 | Holds |
| Log writer | 95 | A sync on each node in each of those turns: 198 to 222 | Holds only at about 20 syncs a second, or fewer |
| Two folds | 200 | A random slot and a counter, twice, in NumPy: 31 | Generous: the rest is hashing, unpacking and rules |
| Steps | 300 | Arrow's own Parquet writer with zstd: 525 to 794 | Low for a library. Kestrel's writer is its own. |
| Files | 70 | Three synced copies and two transfers: 62 to 377 | Holds when the page cache has warm pages, and not with fresh ones |
| Streams | 310 | 13,300 messages a second, both ends: 289 to 333 | Holds |

Queries (0.2 ms each) and the control plane are budgets, with no bare work to time. The ledger keeps the earlier floors, so that its
runs stay comparable. With these measurements the sum would be nearer 2,300 than 1,800.

## Separate machines

The machines follow one schedule by their clocks, and never talk to each other, so a frozen or cut-off machine can't hold up the others' script.
Their clocks were up to 28 ms apart, which doesn't matter to the schedule, and is why turns can't be aligned by the wall clock alone.
What went wrong: 20 s were too few for the check of every count on three machines; a generator on a host that withheld 30% of its CPU
spoiled a whole round, so each line now shows steal and the generator's delay; and the kernel's count of TCP segments included the
tunnel's own, so packets are now counted on the interface.

A sender of the ruler has one request in flight, and four a second. So once answers take over 250 ms, the queue grows in the
generator, where the cluster can't see it. That is why a cluster falls seconds behind with nothing refused and cores idle.
