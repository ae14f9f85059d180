# Bug 312: the operators' page applied an order twice

## Who found it

A model that tested rules and billing, with Chromium behind a proxy that lost an answer.

## How it showed

One press of Pause undid a later Resume, and one of Stage staged two epochs.

## Cause

Chromium resends a POST that fails on a reused connection. The copy rightly got 412, and the fix of bug 302 then sent the order
again under the new version.

## Fix

After a 412 for a version that it has named, the page sends `If-Version: =`, as the client does.

## Test

`test_an_order_that_the_browser_sends_twice_undoes_no_later_one` in `tests/dashboard/test_orders.py`.

## Options and wrong guesses

The fix of bug 302 assumed that a page sends each request once. A script can't see the browser's resend, so it can't tell its own
copy from another operator's order.

## Cost

An order that meets another operator's within one round trip must be pressed again.
