# Bug 189: an undo or edit missed a window that its epoch had yet to recount

## Who found it

A model that tested the fixes of epochs and rules.

## How it showed

A window closed during epoch N's activation. An undo of N, taken before that window was recounted, began a minute after it. The
recount then put the window under N for good. An edit with `replay_from` instead dropped N's rules from it. 8 runs of 8, with no
fault.

## Cause

The fix of bug 54 moves an epoch's beginning back after the fact. Undos and edits are worked out from the beginnings, and waited
only for the newest epoch.

## Fix

A leader gives no beginnings while it owes such a recount. The order gets 503, which clients repeat.

## Test

`test_a_window_that_closes_during_an_activation_is_counted_again` in `tests/simulator/test_activation.py`.

## Options and wrong guesses

Answering with the beginning that the epoch will have needs no wait, but the recount is given up if its lists are lost, and the
answer would then be wrong.

## Cost

An undo or an edit of history waits for that recount. Each makes the leaders look at all orders once.
