# Bug 117: a sender's backlog delayed live senders on a busy machine

**Status:** fixed but for a backlog's first two seconds.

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

## Test

`tests/gateway/test_arrivals.py`. `tests/known_bugs/test_117_backlog_delays_live_senders.py` shows the rest: 1, 3 and 1 of 40 requests took
over 3 s. Where the answers were listed, the light sender was refused only in the first 2.5 s.

## Options and wrong guesses

- Holding back only while parsed events wait did nothing. They were overdue when parsed, and so refused without waiting.
- Holding back all of a heavy token's requests would starve live senders that share it.

## Cost

A refusal at that stage closes the connection, and is a problem rather than a list of indexes.
