# Bug 302: an order of the operators' page that arrived late undid a later one

## Who found it

A model that read the operators' page against the fix of bug 33.

## How it showed

A proxy held the page's Pause until the page had given up. The operator paused and resumed the replay by other means. Then the
held request arrived, and paused it again. A drain could come back in the same way.

## Cause

The client and the commands name the version of what they change, but the page didn't. A gateway can refuse what waited in its own
queues, and can't see a wait in a proxy.

## Fix

The page asks for the version with `If-Version: ?`, and names it (`shared/api.js`). Its first form
tried again after any 412, which was bug 312. It still never repeats a request that got no answer.

## Test

`test_an_order_that_a_proxy_delivers_late_undoes_no_later_one` in `tests/dashboard/test_orders.py`, in a real browser.

## Options and wrong guesses

The version that the page last polled would bind an order to what its author saw. But the lists of epochs and nodes don't carry
one, and new rules are bound already, by `based_on`.

## Cost

One more round trip for each order.
