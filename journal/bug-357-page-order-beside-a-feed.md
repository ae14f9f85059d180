# Bug 357: an order of the operators' page failed if another landed at the same moment

## Who found it

A model that tested the fixes of clocks, reads and retention.

## How it showed

A feed's order came between the page's request for the version and its order. The page showed an error that spoke of a lost
answer, though none was. Nothing was changed, and a second press works.

## Cause

Since the fix of bug 312, the page takes a 412 for a sign that the browser has sent its order twice.

## Fix

**Open.** The fix of bug 312 stays, since an order that undoes a later one is worse. A script can't tell the browser's resend from
another's order. One fix is left to try: an id in each new order, by which the cluster knows a repeat.

## Test

`tests/known_bugs/test_357_page_order_beside_a_feed.py`, expected to fail.

## Options and wrong guesses

Trying again under the new version was the first form of the fix of bug 302, and staged two epochs for one press.

## Cost

None.
