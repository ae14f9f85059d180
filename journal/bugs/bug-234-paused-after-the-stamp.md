# Bug 234: An answer is paused between its stamp and its write

## Who found it

A model that tested the fixes of serving and the relay.

## How it showed

In 6 of 28 pauses of 3.6 s, the first byte of a 1 MB answer came 3.7 to 4.0 s after its `as_of`, with `stale: false`. 0.3.0 did so
in 2 of 28.

## Cause

The age was fixed, and the answer was then joined, hashed and compressed. A download's head and first bytes were two writes, a large
stream message waited for the loop's next iteration, and a download for HTTP/1.0 was spooled after its stamp.

## Fix

A stamp holds until the answer would turn stale, and for 0.25 s at most. The writer looks at the clock once the bytes are ready, and
has the answer stamped again if that time has passed. This covers polls, 304s, long reads, CSV, streams and spend. The bytes that
state the age go out in the first write.

## Test

`tests/serving/test_paused_answers.py`. Its nine cases fail without the fix.

## Options and wrong guesses

A pause can still begin between the last look and the system call, or in the middle of a large answer. No program can exclude that,
and to the reader it is a delay of the network. Reading again instead of stamping again would add work to a busy machine.

## Cost

One more look at the clock for each answer; not timed. A download for HTTP/1.0 states an age that is 1 s higher. If spooling outlasts
that by 0.25 s, it is read once more and says `stale`. A large poll whose 304 has lapsed gets 503.

## The last 0.25 s

An answer could still leave the gateway 0.25 s after its stamp, and under TLS even 0.25 s after it had turned stale. Every `age_ms` now includes that time, and the relay
grants no more. So `age_ms` is at least 250, and an answer turns stale at a true age of 2.75 s. Dropping only the relay's grace would have closed the connections of
answers that were nearly stale. `test_an_age_holds_for_as_long_as_its_answer_may_be_sent` in `tests/serving/test_ages.py` fails without this.
