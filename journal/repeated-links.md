# Repeated links

**Problem.** The collector queued every use of a link, and left it to the cluster to count it once. That had three faults.

- In an outage, one visitor who repeats one link fills the queue. At 12,000 hits a second, 1 GiB lasts about four minutes, and then everyone's hits are lost.
- If the cluster rejects that link's event, each repeat adds a line to `rejects.ndjson`, until the disk is full.
- After an outage the sender delivers new events first. So a later use could decide `ip`, on which the fraud rules act.

| Option | |
|---|---|
| Send the oldest first | It mends only the third, and only within one worker. Live counts would wait for the backlog. |
| Limit each address's rate | Many visitors share an address, so real hits would be lost. The third fault stays. |
| A set of tickets in each worker | The system hands each connection to any worker, so a repeat often meets another. Three million keys in a Python set take about 300 MB. |
| A table in a mapped file | It outlasts a restart, but random writes dirty all of it between two writebacks, and a full disk kills the process. |
| A table in shared memory, filled from the queue at the start (chosen) | It mends all three for one collector. |

The table holds 64 bits of a salted BLAKE2 digest for each ticket and type, in buckets of 64. A digest goes in only after its event's sync, so a repeat can truthfully be
marked as queued. Forgetting is harmless: the repeat is queued, and the cluster counts it once. Mistaking a new ticket for a known one would lose a hit. That takes equal 64 bits
within one bucket, or about one hit in 10^16.

Two collectors share nothing, so between them the use that reaches the cluster first still decides. So it does between two workers that get a link within one sync.

Filling the table costs 5.8 µs for each queued event, on a busy machine. A full queue would keep the port closed for 20 s, so a start reads only the newest million.
An older ticket can then be queued a second time, and that use may overtake the first.

## Cost

No idle machine was at hand. With eight cores to itself on a full host, one worker answered 6,800 to 7,600 hits a second, with a p99 of 17 to 18 ms. nginx answered 35,000 to 53,000 there.
That is 0.14 to 0.22 of nginx, against 0.17 to 0.19 on an idle machine before this change.
By itself, the check takes 4 to 5 µs of a hit's 110 to 130 on that busy machine.

Later, with eight cores to itself on a Xeon whose disk other clusters shared, in runs of 4 s:

| Connections | Hits a second | p99, in ms | nginx |
|---|---|---|---|
| 64 | 10,100; 11,100; 13,400 | 18; 11; 22 | 86,000 to 94,000 |
| 128 | 12,600; 15,900; 14,900 | 17; 16; 21 | 89,000 to 99,000 |
| 64, while others installed packages on that disk | 850; 9,300; 10,300 | 624; 81; 14 | 73,000 to 93,000 |
| 64, with timers in the worker | 8,500; 8,700; 7,700 | 15; 43; 31 | |

A hit takes 60 to 100 µs of CPU, and the profile is flat: a fifth is the kernel. With 64 connections the loop also idles during each sync, since all of them wait for it.
**The slowest 1% wait for the disk.** In the last row, a sync took 0.5 ms at the median, 8 ms at p99 and 60 ms at worst. Deleting a sent file, which happens on the loop, took 0.6, 6 and 22 ms.
I had suspected the garbage collector, but only one of its pauses passed 1 ms.

With the cluster down for 605 s, all 30,175 hits were marked as queued, and all were counted.
