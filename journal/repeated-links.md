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
