# Bug 116: past its capacity, a cluster falls behind instead of refusing

**Status:** closed as a stated limit. The queue is in the senders, where no gateway can see or shorten it. Its test never showed that queue,
but late answers on new connections. It is kept unchanged as `tests/known_bugs/test_113_no_answer_past_capacity.py`.

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Past its capacity a cluster fell 7 to 20 s behind while it refused almost nothing. Counts stayed right.

## Cause

Each of `kestrel bench`'s connections has one request in flight, and the rest wait in the sender. A full cluster answers more slowly, so
those senders offer no more than it saves, and it has nothing to refuse. One run showed it, with three nodes on one core and 250,000 events
a second from 1,000 connections. A patch of the generator timed each stage:

| Stage | Median in the first 5 s, then in the last | Longest |
|---|---|---|
| In the sender, from due to first sent | 1.6 s, 13.8 s | 15.0 s |
| From sent to answered | 0.17 s, 0.27 s | 0.80 s |
| From saved to shown in a stream | 0.19 s, 0.33 s | 0.73 s |

The run was ended before it had checked its counts. The runs on many machines were not repeated.

## Fix

None is possible in the cluster: events that are not yet sent can't be refused. [Bug 111](bug-111-timeout-storm.md) removed one queue
in which requests did wait unrefused, that of the kernel.

## Test

`tests/known_bugs/test_113_no_answer_past_capacity.py`, expected to fail and not strict. It passed its one run before that change,
and two of three after it.

## Options and wrong guesses

Refusing some requests although they could be saved within a second would tell senders sooner, and only lengthen their queues.

## Cost

None.

## Given up

No fix is possible for the queue in the senders, as the table shows: no request waited over 0.8 s in the cluster. The test's own
failures are requests on new connections that get no answer in 3 s: 4 of 35 in one later run. Those belong to
[bug 111](bug-111-timeout-storm.md) and [bug 113](bug-113-late-refusals.md).
