# Bug 100: one mid-sized advertiser freezes its partition's readers

## Who found it

A model that tested polls, streams and tokens.

## How it showed

An advertiser with 2,800 campaigns and events in twelve open minutes got 503 for its polls. With `top=2000` and 2% late events,
its stream and its neighbour's froze.

## Cause

A reader needs all its windows from one log position. A reply stopped at 2 MiB, in the middle of a subject. By the next fetch the
windows that had come had changed again, so the subject never had them all, stayed first in the queue, and took the whole reply
each time. Only a single window over 256 KiB made a subject large.

## Fix

A gap is filled whole or not at all, and the queue is first in, first out, so everyone gets a turn. A subject that needs over 2
MiB at once becomes large: its polls go to the workers, and its streams are paced. `full` now means that something was left out,
so a reply that merely reached its size causes no immediate fetch.

Large subjects had the same flaw one size up. While one waits for its turn, its changed windows pile up, and a turn brought only 8
MiB of them. Now a turn brings all, up to the 150,000 counts that one reply may hold anyway. Past that it brings a part, and if
eight turns in a row bring the stream no nearer, it ends with the documented error instead of standing still. Pacing goes by the
work of rendering, not by the text's size, since a top costs about six times its size.

## Test

`tests/serving/test_bounds.py`: four advertisers that fill a third of a reply, most of one or more, with and without `top`, beside
a small one; two large ones; and one that can never catch up. Six of those eight cases failed before. Both of the tester's scripts
held three times in three.

## Options and wrong guesses

Rotating the order alone frees the neighbours but not the advertiser. Sending the changed windows and at least one more converges
only if a subject gets every fetch, which two such subjects prevent. Refusing as soon as the piled-up windows exceed the limit
would end streams for a burst of one second.

## Cost

A reply may reach 4 MiB instead of 2. Polls of an advertiser with over 2 MiB of open windows are no longer answered from the
cache. A stream with `top=10000` whose ten open minutes all keep changing gets a message about every 3 s (calculated).
