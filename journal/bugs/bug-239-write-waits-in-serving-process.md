# Bug 239: a write that waited in a serving process undid a confirmed one

## Who found it

A model that tested the fixes of serving and the relay.

## How it showed

Under TLS, a connection that had polled sent a price while its serving process was paused. The price landed after its correction, and
100 clicks at 0.45 were invoiced at 4,500.00. A body of 0.6 MB also landed after a pause of 1.2 s of the node or the relay, though its
client had closed.

## Cause

A connection moved between processes with its bytes but without their age, and a relay's local socket can't date them. In the second
case the client's close lay behind the unread body when the gateway looked for it.

## Fix

Each handover carries the earliest time at which the input may have arrived, and the node counts the wait since then as a stall. A write
without `If-Version` that has waited 0.5 s waits 0.25 s more for a close. A relay closes the connection of a write of over 16 KiB that has
waited 0.5 s in it.

## Test

`test_a_price_that_waited_in_any_process_does_not_undo_its_correction` in `tests/gateway/test_slow_relay.py`, and
`test_a_write_that_has_waited_sees_a_close_that_lay_behind_its_body` in `test_late_writes.py`. The tester's script held in three
 runs of three, and its matrix of 120 cases in two of two.

## Options and wrong guesses

At first a connection kept its wait for a second after each move. One that moved to and fro would have kept it for ever, so the wait now
belongs only to the bytes that were there at the move.

## Cost

One system call for each move; not timed. A write that is pipelined behind 2 s of reads of counts gets 503. A large write loses its
connection in a relay that is half a second behind.
