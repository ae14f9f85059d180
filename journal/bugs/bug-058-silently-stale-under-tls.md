# Bug 58: under TLS, old stream messages said that they were fresh

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

With one core, 2,000 streams and 1,000 senders under TLS, messages left the gateway 3 to 5 s old with `stale: false`.

## Cause

A serving process stamps a message's age, and the message then waits for the relay. Polls' answers do too.

## Fix

The relay serves its sessions in rounds, and looks ten times a second even when idle. What a round serves was not ready when the
one before began, which bounds the wait, also across a pause. If that bound is over 0.25 s, the relay reads the stamps in the output
(`http/delays.py`), and ends the connection if a fresh one has passed 3 s. A gzipped answer has its stamp in a stored block. An
answer without an age, such as CSV, spend or a 304, is taken to be 2 s old.

[The relay is now part of the node](../tls-in-the-node.md), and reads no stamps. The serving process states each answer's deadline instead.

## Test

`tests/gateway/test_slow_relay.py`. It makes each of the relay's writes take 50 ms. The tester's script held in three runs of three.

## Options and wrong guesses

- Giving readers as much of the relay's time as senders was not enough. The tester's script showed the bug in one run of three,
  with 7,434 messages, the oldest 7.2 s.
- Rewriting the stamp would keep the connection, but raw events may hold the same text, and gzip has a checksum. A wrong match
  that only ends a connection does no harm.
- Holding messages back in the serving process until the relay has taken the last one doesn't help, since that last one is the old
  one.

## Cost

A reader behind a relay that is seconds late must connect again. The bound can be twice the true wait, so some are dropped early.

[Bug 234](bug-234-paused-after-the-stamp.md#the-last-025-s) ended the relay's grace of 0.25 s.

## The age itself

An answer that waited in the relay, but not until it was stale, kept its `age_ms`. That could be 2.7 s too low.

The relay now raises the age in place (`http/ages.py`). A frame's deadline says what it must be. Only the first 8 KiB of frames with a deadline are searched,
so raw events are never touched. An age of three digits is followed by a space, so no length changes.

| Option | Why not |
|---|---|
| End the connection after 0.25 s | One slow iteration of the node would drop its readers, who then all shake hands again. |
| State a larger allowance under TLS | Answers would turn stale earlier, and a longer wait would still need the first option. |
| Mend gzip's checksum | It may come megabytes later, in another frame. Instead, 32 bytes of white space follow the age, and spaces and tabs are chosen there so that the checksum stays. |

My first version rounded the age before comparing it, and raised an error for a slow client, whose time is minus infinity. An existing test caught that.

It costs one search for each relayed answer, and 32 bytes for each gzipped one. Streams' messages are encrypted and written in batches, after one look at the clock.
A pause inside a batch is a delay of the network, as in bug 234. `tests/gateway/test_relayed_ages.py` shows the bug.
