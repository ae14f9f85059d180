# Bug 295: a write that was pipelined behind a long read got 503

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

Behind an export of 3 s, a write without a version was refused as having waited in a stalled node. 0.3.0 carried it out. Nothing
was written.

## Cause

The fix of bug 239 handed over the whole time for which a serving process had left the bytes unread, and that counted as a stall.

## Fix

A handover carries the wait and, apart from it, how much of that a process stood still. The time between the processes counts as a
stall. The receiver adds its own stalls during the wait, since the read may have been waiting for it. A process now remembers its
last six stalls, where it knew one. A client that has left is still judged by the whole wait.

Under TLS that fix first let an abandoned price undo a confirmed one ([bug 343](bug-343-write-behind-a-read-and-a-stalled-relay.md)), since a
relay process hid the client's close. So such writes stayed refused in 0.4.0. Now [the node ends TLS itself](../tls-in-the-node.md), and takes a
connection out of its relay before it parses a write. The same rules then hold with and without TLS.

## Test

`tests/gateway/test_pipelined_writes.py`: the write is carried out, but not if its client leaves or either process is paused.
It reads the price back. The tests of bugs 239 and 246 are unchanged.
Its last test does the same under TLS.

## Options and wrong guesses

With only the serving process's stalls, a write would land after a long pause of the node, whose answer the read had waited for.

## Cost

16 bytes for each handover. A stall during the handover itself counts twice, though never for more than the whole wait.
