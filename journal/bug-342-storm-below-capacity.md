# Bug 342: senders that retry at once collapse a new cluster below its capacity

## Who found it

The model that fixed the part "overload", while it reran the script of [bug 111](bug-111-timeout-storm.md).

## How it showed

Three new nodes on one core got 800 one-event requests a second, each on a new connection, and retried at once after a 429. In 10 s they saved
almost none, and refused over 4,000 a second at the end. 0.3.0 refused about 90 at the start, and then served all with a fifth of the core.
That was one run each. The script's first 10 s looked the same before the second attempt at bug 113.

## Cause

Not traced. Both releases are slow in their first 2 s. The refusals of that time may start a storm that keeps itself going.

## Fix

Open. No fix was tried, for lack of time.

## Test

None yet. The first phase of bug 111's script shows it.

## Options and wrong guesses

That script compares with the rate before its spike, so it holds although that rate has fallen.

## Cost

None.
