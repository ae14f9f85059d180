# Bug 188: a reader of 12 KiB/s was dropped

**Status:** given up, and stated in `docs/limits.md`. [The argument](#given-up) is below. `tests/known_bugs/test_188_very_slow_reader_dropped.py` shows what remains.

## Who found it

A model that tested the fixes of serving and of the gateway.

## How it showed

Under TLS, six of six steady downloads were cut as stalled. At 16 KiB/s they held. After a first fix, two of three still were.

## Cause

There were four. Progress showed only when the server could write again. A replica forgot the rest of an answer after 30 s, and
such a reader needs 43 s for a piece. The reader's window opened in steps of 64 to 148 kB, 8 to 11 s apart. And the relay was
woken only by some of those steps.

## Fix

What the kernel still holds counts as unsent. A gateway reminds the replica of each answer that it is still sending. A reader
may take three times as long for a step as for its slowest so far, up to 45 s. The relay tries a blocked socket each second. The
tester's script then held in four runs of four at 12 KiB/s under TLS; without the last change, in one of three.

Only partly: a reader whose first step takes over 15 s is still dropped.

## Test

`test_what_a_relay_takes_counts_although_the_kernel_has_no_room_for_more_yet` in `tests/gateway/test_pipelines.py`,
`tests/gateway/test_slow_steps.py` and `tests/serving/test_held.py`. Only the script covers the relay's part.


## Options and wrong guesses

Until its window opens, a slow reader sends exactly what a stopped one does. So no server can both keep every reader that reads
and drop one that takes nothing for 15 s. A longer limit would only move the least speed.

Smaller segments (`TCP_MAXSEG`) were tried, so that the window might open sooner. On loopback, once each, the server saw progress after:

| Segment | Default receive buffer | One of 128 KiB |
|---|---|---|
| Default | 67 kB | 67 kB |
| 1,400 bytes | 8 kB | 258 kB |
| 536 bytes | 4 kB | 213 kB |

So the reader's kernel decides, and some readers would be worse off. It was not kept.

## Cost

A slow reader that stops is dropped after up to 45 s. One message in 5 s for each large answer.

## Given up

No fix is possible for what remains. While its window is shut, a slow reader's kernel sends the same packets as a stopped one's, and
a stopped one must be dropped. Smaller segments were the one way to open it sooner, and failed as the table shows.
