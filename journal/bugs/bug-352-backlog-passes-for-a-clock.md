# Bug 352: ad servers that retried their oldest batches passed for a live clock

## Who found it

A model that tested the fixes of clocks, reads and retention.

## How it showed

After a real outage with right clocks, senders repeated their oldest batches with jitter. Events were refused for 74 s, not 10,
and status blamed the clocks.

## Cause

Since the fix of bug 327, times behind the newest one can keep a pace, and among many batches two do so by chance. Any pace
counted for a minute.

## Fix

A pace behind a newer time counts for 10 s after its last event. Live senders renew it all the time.

## Test

`test_retries_of_old_batches_do_not_prolong_a_real_outage` in `tests/node/test_other_clocks.py`.

## Options and wrong guesses

The minute had been accepted as a cost of bug 327, but such senders are the usual kind, and that bug's misdated event is rare.
Asking for more events in a pace would miss a sender that has few.

## Cost

Such a restart can still wait until each batch has come once, and 10 s more. Behind a misdated event, a sender with over 10 s
between its events shows no time.
