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
