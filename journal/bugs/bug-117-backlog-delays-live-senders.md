# Bug 117: a sender's backlog delayed live senders on a busy machine

**Status:** open [just after a start](#just-after-a-start), on nodes with a small part of a core.

## Who found it

A model that read the docs, the journal and the code.

## How it showed

`python -m benchmarks.front backlog` gave live senders a p99 of 9 s on a busy machine. In the test, 28 of a light sender's 40 requests were not
saved within 3 s.

## Cause

Senders were ranked only after their bodies had been read and parsed. That took most of the core, in order of arrival, and a light
sender's request was then as overdue as the rest.

## Fix

New requests are ranked by token before they are parsed. While events wait, or reading is behind, a heavy token's bodies over 64 KiB are
refused unread. The light sender then gets its answers in 0.1 to 0.6 s, and the benchmark's p99 was 0.87 s in one run on a busy machine.

A backlog's first turns still overfilled the window of work in flight, and for 2 s nobody got in. So each turn now takes one request of a
sender that asks for under an eighth of what the heaviest does, whatever the window.

**Partly fixed:** see [bug 300](bug-300-backlog-still-delays.md), which put the old test back.

## Test

`tests/gateway/test_arrivals.py`, and `test_a_light_sender_is_served_while_a_backlog_keeps_the_window_shut` in `test_refusal_order.py`.
They replace a test with three nodes and a spinning process on one core, whose limit of 3 s depended on the machine. Before the last step
that test had six refusals in the first 2 s of one run. With it, three runs had none, and answers took up to 2.0 s at the start.

## Options and wrong guesses

- Holding back only while parsed events wait did nothing. They were overdue when parsed, and so refused without waiting.
- Holding back all of a heavy token's requests would starve live senders that share it.

## Cost

A refusal at that stage closes the connection, and is a problem rather than a list of indexes.

## Still open

After the second attempt at [bug 113](bug-113-late-refusals.md), the test passed three runs of four on a busy
machine. In the other, 4 of 40 requests were late. Those were not traced, for lack of time, and no further fix was tried.

The latest measurements, and today's design, are in [floods](../floods.md).

## Just after a start

The test had passed 15 runs in 15, and lost its mark. In [30 more](../ci-runs.md) it failed again, with 1 of 40 requests late. So it is
`tests/known_bugs/test_117_backlog_delays_live_senders.py` once more, with the same load and limit.

The slow requests are those of the first 2 s. A node is ready before its fork server has imported the workers' libraries, which takes a second of CPU time at the node's own priority.

| | Each node's CPU time in the first 2 s | Its fork server's | Slowest request |
|---|---|---|---|
| As the test runs | 0.24 to 0.26 s | 0.24 to 0.25 s | 1.6 to 2.3 s in seven runs |
| After 3 s of light traffic | 0.47 to 0.49 s | None | 0.9 and 1.1 s |

A light request that waits half a second is refused, and its repeat a second later then has too little time. With four spinning processes in place of one, eight runs of nine failed.

Importing at a lower priority should end that, but was not built. Plugins run in workers, and live events wait for them, so a busy node that restarts would refuse those events for longer.
The other way is to report ready only after the imports, which makes every restart slower.
