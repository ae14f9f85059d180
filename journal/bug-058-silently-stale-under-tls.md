# Bug 58: under TLS, old stream messages say that they are fresh

## Who found it

A model that tested the log, takeovers and ingest.

## How it showed

With one core, 2,000 streams and 1,000 senders under TLS, messages left the gateway 3 to 5 s old with `stale: false`. `kestrel
bench` counts such messages, and doesn't fail on them.

## Cause

A serving process stamps a message's age, and the message then waits for the relay. The relay served 256 senders for every 16
readers.

## Fix

Not fixed. The relay now gives readers as much time as senders. The tester's script then held in two runs, and showed in a third
on a busy machine: 7,434 messages, the oldest 7.2 s. A relay that is slow for everyone still sends old stamps.

## Test

`tests/known_bugs/test_058_silently_stale_under_tls.py`, expected to fail. It makes each of the relay's writes take 50 ms. The
benchmark's part has no test.

## Options and wrong guesses

Left to try: the relay knows a bound on how long a session's output has waited, namely since it last served that session or
emptied its poller. It could add that to the stamp, if stamps had a fixed width and the relay knew where one lies. Searching the
bytes for it is not safe, since raw events may hold the same text. Or it could close a stream whose message has waited past the
limit, at the price of a handshake under overload.

Holding messages back in the serving process until the relay has taken the last one doesn't help, since that last one is the old
one.

## Cost

Under a flood, senders get half of a relay's time instead of most of it. That was not timed.
