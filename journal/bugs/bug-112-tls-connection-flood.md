# Bug 112: under TLS, a flood of new connections stopped saving and caused takeovers

**Status:** open for a client at the flood's own address, which can't be told from the flood before its handshake. The takeovers are fixed.
`tests/gateway/test_flood_of_handshakes.py` has the same flood and limits, and the light sender at an address of its own. It was meant to replace the
old test, but is less strict, and clients behind one load balancer do share an address. So both stay.

The relays and the rate below are gone. [Handshakes now get a share of the node's time](../tls-in-the-node.md#handshakes).

## Who found it

A model that tested the part "overload".

## How it showed

One flood of the history check's seed 11301 caused 7 takeovers, and the check passed. Made stricter, it found 4 takeovers and a
pause of 2.6 s in one flood.

## Cause

The node passed every connection to a relay, and started more relays as they filled. Their handshakes left the node too little of its
core to send heartbeats. A relay also began handshakes faster than it finished them.

## Fix

- New connections wait in the node (`http/handshakes.py`). While it is behind and waits for a core over 40% of the time, the rate at
  which it passes them on halves, down to 60 a second. Light addresses go first, and a client that has left costs no handshake.
- A relay gives connections that have begun 20 ms more of each turn while new ones wait.
- The history check fails a takeover in a flood. It reads the new `kestrel_takeovers`, since terms also rise with handovers.

Seed 11301 then had no takeover in seven floods. It still fails, for [late refusals](bug-113-late-refusals.md).

## Test

`tests/gateway/test_handshakes.py` and `tests/history_check/test_floods.py`. `tests/known_bugs/test_112_tls_connection_flood.py` shows the
rest: a light sender at the flood's address needs about 2.4 s for a new connection, and sometimes over 3.

## Options and wrong guesses

- A 429 needs the handshake that is the overload, and before that only the address tells clients apart. So the flood can't be told.
- Letting each relay rest in proportion to its own wait for a core still had a flood with two changes of leader, and 15 of 33 requests
  unanswered. Starting relays and passing them connections cost too much by themselves.

## Cost

A node that is starved and behind takes as few as 60 new TLS connections a second, also from honest senders that move to it.

## A second attempt

- The rate of handshakes had risen to 4,000 a second in any calm, so a flood began with hundreds. It now rises only while it is used.
- A node with under 30% of a core takes fewer than 60 a second, down to 20.
- While saving is slow, the first write on a new connection from a flooding address gets 429 at once, and keeps its connection. In two floods
  of seed 11301, 105 of 117 and 88 of 149 requests then got a timely 429, where none had. Honest senders at that address pay one retry.

## Given up

The light sender at the flood's address did not gain: 24 of its 40 requests took over 3 s, against 26, in one run each on a busy machine.
No fix is possible for that part. Before its handshake a connection shows only its address, so it can't be preferred, and a 429 can't
be sent. To shake hands with all is what starved the node.

The latest measurements, and today's design, are in [floods](../floods.md).
