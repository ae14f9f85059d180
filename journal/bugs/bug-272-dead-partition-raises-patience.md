# Bug 272: a dead partition delayed a sender's other advertisers by 12 s

## Who found it

A model that tested the clients.

## How it showed

With two of five nodes frozen, healthy advertisers' events took up to 12.7 s to count, and 1.6 s without events for the dead
partitions.

## Cause

Any 429 was taken for overload, after which a silent gateway gets 10 s before it is doubted. A dead partition gives them all the
time. Also, a gateway answers a request with such events only after 2.5 s, so mixed requests held all of a sender's four slots.

## Fix

A refusal that took over 2 s has waited for a leader, and no longer changes that patience. The tester's script then gave a median
of 0.55 s and a worst of 2.9 s, in one run.

A sender also remembers the advertisers of such late refusals. One fresh request at a time may carry their events, and the rest
go to the retries. Once any gets through, all are forgotten. The median fell to 0.07 s, with nodes frozen and with nodes killed,
in one run each.

Open: while the sender learns the names, for 5 or 6 s in those runs, others' events wait up to 2.5 s. Four later seconds of about 80
had a wait of 1.4 to 3.6 s, whose cause was not found.

## Test

The last test of `tests/client/test_watchdog.py`, and that of `tests/client/test_dead_partition.py`.

## Options and wrong guesses

A header that names the cause of a 429 would be surer, but the wait already tells.

Sending all those advertisers' events to the refused could leave a healthy one behind a dead partition's backlog for good. Freeing
a slot before its answer would end the first delay too, but lifts the bound on requests just when the cluster is slow.

## Cost

An overloaded gateway whose every 429 takes over 2 s is doubted sooner. While a partition is dead, a sender parses each event's
advertiser.

## Given up

Freeing a fresh request's slot after 0.5 s without an answer was then tried. The bug's test passed. But against a gateway that takes 2.4 s
for every answer, a sender had 20 requests in flight instead of 4. That breaks the documented `concurrency`, and multiplies the load on
an overloaded cluster by five. Until its first answer a sender can't tell that from a dead partition, so the change was undone.

## Closed by a deadline

Gateways now take `?wait=`, and refuse a silent partition's events at once. So the list of leaderless advertisers went, and the request
that takes a sender's last free slot has a deadline (`client/haste.py`). Its unconfirmed events go to the retries, which have none.

The danger is that a slow cluster gets everything twice. These were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| A fixed deadline on every request | It doubles the load exactly when answers pass it, and keeps doing so. |
| Setting the cut advertisers aside | Under Zipf a sender meets new names in every request. In a general slowdown all events would move to the retries, which go oldest first. |
| Doubling the deadline while answers are cut | It can't tell a dead partition from a slow one, except by a timer. |
| **Only the last slot, with twice the slowest recent answer** | The other slots and the retries show what answers really take, so the duplicates end with the first of them. A healthy sender never uses it. |

An answer that was cut is not a refusal, so it starts no rest. Otherwise a hiccup of 0.5 s would have cost 1.5 s.
An answer that took no event teaches nothing: such retries end when the gateway gives up on the leader, and had switched the deadline off.

My first measure was the time until acknowledgement, and only 68% of the first 3 s were within 0.5 s. But a held request's other events are
counted long before its answer. `benchmarks/neighbours.py` therefore measures the time until a stream shows them.

The test of this bug moved to `tests/client/test_dead_partition.py`. Its fake gateway now obeys `wait`, as the real one does.

### Measured

`python -m benchmarks.neighbours`, 20 s, on an idle machine, in turn. The figures are the shares of the others' events that a stream showed within 0.5 s. The nodes differ between the two commits too.

| | `03558663`, before | `d2d7cc11` |
|---|---|---|
| Dead, plain | 90.5, 89.7, 90.2% | 100% three times |
| Dead, TLS | 90.3, 88.7, 90.2% | 99.96, 99.93, 100% |
| Dead, TLS, the first 3 s | 31, 31, 34% | 99.8, 99.5, 100% |
| Flooded, TLS | 99.9, 99.97, 100% | 99.97, **65**, 100% |
| The flood: millions saved a second; refused | 1.9, 1.7, 2.3; at most 0.02 | 1.7, 1.4, 1.8; 0.4 to 1.3 |

In the bad run the p99 was 0.81 s, and the first 3 s were sound. The later commit spreads by load, which probably explains its refusals, and perhaps that run. Neither was traced.
The flood's clients wait for their answers, so it hardly overloaded the earlier commit.
