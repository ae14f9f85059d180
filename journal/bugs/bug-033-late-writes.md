# A request that was given up undid a confirmed change

**Found by** a model that tested billing, and one that tested replays. With one node paused, a price of 45.00 was corrected
to 0.45, and the invoice was for 45.00 a click. A retention of 400 days fell to 35, and a pause landed after its resume.

**Cause.** The client moves a request from a silent gateway to another. The first copy stays in the paused node's socket, and
ran unconditionally when the node went on.

## The fix

`http/preconditions.py` holds both halves, and the server applies it to every write that isn't events.

- **A version.** A handler reads the version of what it changes, calls `require_version`, and writes by compare-and-swap.
  The versions were there already: the position of an advertiser's books, the store's revision of the settings, an order, the
  turn of orders or a member, and a partition's term for `trust-disks`.
- **The client sends every write with `If-Version: ?`** first. That never matches, and the 412 names the version. So the client
  needs no table of endpoints, and no command had to change. Tokens, invoices, `accept-loss` and retiring a secret can't undo
  anything, and run at once.
- **A write without a version** is bound to the one that its gateway reads, and gets 503 if the process has stood still for
  2 s since it arrived, or if it is 0.5 s old and its client has closed.

## What would not have been enough

- **Skipping writes that change nothing.** A resume of a running replay wrote nothing, so a pause that was given up earlier
  still matched. Such writes now raise the version too.
- **The kernel's age of the request alone.** It dates the last byte. Under TLS the server reads from a relay's local socket, and
  the end of a long body waits at the client until the node reads again. Such requests count as sent at the start of a stall
  that has just ended.
- **A limit on age alone.** It would refuse a pipelined write behind a slow one, and any write that waits out a takeover.
- **A check only when the handler begins.** The node may stop in mid-handler, and a message to the leader may be late. So the
  gateway reads the version, checks the stall after that, and sends the version along.
- **Repeating a conditional message to the leader.** The copy would meet the version that the first had made, and answer 412,
  which promises that nothing was written. It now gives 503.

Always writing caused a bug of its own, which the generated requests of the OpenAPI test found: epoch 1 has no stored order,
so a second resume of it retried for ever. An order that has ended can't be paused, and is no longer written again.

`trust-disks` could also put an older term over a newer order. It keeps the higher one.

**Tests.** `tests/gateway/test_late_writes.py`. It puts the requests into the paused node's socket itself, so it doesn't depend
on which gateway a client picks.

**Cost.** The client sends a conditional write twice, and a gateway asks the leader for the version before it sets rates.
A caller without a version may get a 503 that it didn't get before, also on a half-closed connection.

## A relay that stalls while its node runs

The node can't see that wait. The relay bounds it ([bug 58](bug-058-silently-stale-under-tls.md)), and applies the same two limits.
It doesn't parse HTTP, so it ends the connection unless the late input begins with events or a read, and holds no write's first
line. Such a client gets no 503, and the rest of a body of events that waited 2 s is dropped too, to be sent again.
`tests/gateway/test_slow_relay.py` pauses a relay with a whole write, the end of one, and one behind events.
