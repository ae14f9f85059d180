# Bug 116: past its capacity, a cluster falls behind instead of refusing

**Status:** open. The runs that showed it had many machines, and were not repeated.

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Past its capacity a cluster fell 7 to 20 s behind while it refused almost nothing. Counts stayed right.

## Cause

Not established. `kestrel bench` has one request in flight on each connection, queues the rest, and times from when an event was due. If
answers slow to under half a second, nothing is refused and that queue still grows. One run of `benchmarks.front overload` at 360,000 events a
second on one core fits that: its p99 was 10.2 s, and a light sender's 1.1 s. But its generator was 9.6 s late, so it proves little.

## Fix

None of its own. [Bug 111](bug-111-timeout-storm.md) removed one queue in which requests waited unrefused, that of the kernel.

## Test

`tests/known_bugs/test_116_behind_instead_of_refusing.py`, expected to fail and not strict. It passed its one run before that change,
and two of three after it.

## Options and wrong guesses

Left to try: have the benchmark report the time from sending to the answer apart from the time in its own queue.

## Cost

None.
