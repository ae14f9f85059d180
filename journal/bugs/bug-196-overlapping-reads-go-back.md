# Bug 196: a reader goes back between calls that overlap

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

One task followed a reader's stream of six days, and another polled five times a second. All 40 messages were older than a poll
that had returned, and each took a new connection.

## Cause

The fix of bug 56 exempted the first message after catching up. And a poll was never compared with what had been given meanwhile.

## Fix

A call gives its answer under the reader's lock. One that another has passed keeps the lock while it catches up: a stream joins its
next messages to the one that is behind, and a poll asks again. A stream that hasn't caught up in 2 s lets go, and begins again.

## Test

`tests/client/test_reader_overlaps.py`. All three failed before. On a cluster, 10 s of polls beside a stream gave 359 answers in
order, 38 of them messages; the slowest poll took 0.75 s.

## Options and wrong guesses

Without a lock, steady polls starve the stream. Holding it through a reconnection would make polls wait for a whole range to load.

## Cost

A poll can wait 2 s for the same reader's stream. An overtaken poll is made twice, and the reader's other calls wait for it.
