# Bug 117: a sender's backlog delayed live senders on a busy machine

**Status:** fixed. Its test [passed 15 runs in 15](floods.md#bugs-111-115-and-117), and [runs on cores of its own](ci-runs.md). What follows is older.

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

After the second attempt at [bug 113](bug-113-late-refusals.md), `tests/gateway/test_storms.py` passed three runs of four on a busy
machine. In the other, 4 of 40 requests were late. Those were not traced, for lack of time, and no further fix was tried.

The latest measurements, and today's design, are in [floods](floods.md).
