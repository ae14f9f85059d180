# Bug 357: an order of the operators' page failed if another landed at the same moment

## Who found it

A model that tested the fixes of clocks, reads and retention.

## How it showed

A feed's order came between the page's request for the version and its order. The page showed an error that spoke of a lost
answer, though none was. Nothing was changed, and a second press worked.

## Cause

Since the fix of bug 312, the page took a 412 for a sign that the browser had sent its order twice. A script can't tell the
browser's resend from another's order.

## Fix

The cluster can tell. `POST /v1/epochs` takes `Idempotency-Key`, and the stored order holds a digest of the key and the body.
A request whose digest is known gets that epoch's number. So the page may send its order again under the newer version, up to
ten times.

The other orders, such as Pause and Drain, name the version of one epoch or node. A 412 there means that somebody changed the
same thing, so they still fail unless what they ask for holds. Their error no longer speaks of a lost answer.

## Test

`test_another_order_at_the_same_moment_neither_fails_nor_doubles_a_press` in `tests/dashboard/test_orders.py`, and
`tests/dashboard/test_orders_by_api.py`.

## Options and wrong guesses

- Trying again under the new version without a key was the first form of the fix of bug 302, and staged two epochs for one
  press.
- The page could look for its own epoch in the list, by its author. But a feed may use the same token, and analysts don't see
  authors.
- Storing the key at level 4 is unsafe. A gateway of 0.4.0 ignores it, and drops it when it rewrites the order.

## Cost

32 characters in each such order. Until an upgrade is finished, the page sends no key and behaves as before. The answer to a
repeat lacks `not_removed`.
