# What `consume` lost in silence, and how clients pile up

Each fault was seen against a stand-in broker that has groups, transactions and trimming.

| Fault | Cause | Now |
|---|---|---|
| 324 of 384 events after an outage | librdkafka remembers a pause of a partition that another member had meanwhile | The assignment is paused or resumed again after every rebalance: 384 |
| "lag 0" with 80 messages deleted | The reset to the earliest offset is silent | Gaps in offsets are compared with the oldest offset before each commit |
| Lag 22 for ever | Commits stopped at the last message, before the transaction markers | The end-of-partition event is committed too |
| Waits of 21.5 s on 48 quiet partitions | Two questions for each partition, each behind a held fetch, on the reading thread | A second client asks for all at once: 0.3 s |
| A new partition took 299 s | The default metadata refresh | 2 s |
| Made ids collided | They held only the topic's name, partition and offset | Also the cluster's id, the timestamp and the value |

`auto.offset.reset=error` would name a deletion directly, but it stops the partition, and also fires for a new group. A
topic's id would tell a recreated topic apart, but old brokers have none.

Stopping at the first message in Avro would let one stray message halt a topic at every start. So such messages are held,
uncommitted, until a readable one follows; 10,000 in a row end the command.

## Piling up

Each poll used to be a request, with eight in flight, so a retry could overtake earlier offsets. Now a partition is in one
request at a time, and what arrives meanwhile forms the next. The price is that one Kafka partition moves at most 2 MiB for
each round trip. Piles are kept through a rebalance: dropping them could commit an offset past messages that were never sent.

The Python sender took the oldest batch first, so after an outage live events waited for the whole backlog. It now takes the
newest, and the oldest for every fourth request. Those are up to four batches large, so a quarter of the requests drain as
much as all did before. This was checked by counting requests; its effect on latency was not timed.

Ten answers in flight doubled a gateway's rest ten times. An outcome now counts only if its request was sent after the last
failure.

## Refused events wait apart

A Kafka partition mixes advertisers, and had one request at a time until all of it was saved. So one dead partition of the cluster stopped
the whole topic. These options were reasoned, and the last was built (`loading/refused.py`):

| Option | Why not |
|---|---|
| One queue of leftovers | An advertiser that was refused once would wait behind a dead one's backlog. |
| Drop leftovers, and seek back later | It needs no memory, and outlasts any outage. But live events wait while it reads again, and seeking meets rebalances and the evidence of deleted offsets. |
| Leftovers on disk | Kafka already is that disk, and a consumer needs no state today. |
| **A line in memory for each advertiser** | Its limit is 256 MiB, so a long outage still pauses the consumer in the end. |

An advertiser's later events join its line, which keeps their order and spares the gateways. A line whose try saved nothing sends one
event at a time. At first a busy advertiser could never leave its line, since events kept joining while its last request was under way.

A commit can't pass a held event. After a crash in an outage, everything since then is sent again, and counts as duplicates.
