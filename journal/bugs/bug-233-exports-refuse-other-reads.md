# Bug 233: One advertiser's export got another's polls refused

## Who found it

A model that tested the fixes of serving and the relay.

## How it showed

Beside an export, 38 of 74 small polls got 429. So did 2 or 3 of 8 on an idle cluster, 10 s after three exports. 0.3.0 served all.

## Cause

The fix of bug 114 took one average over all clients' jobs, or the age of any running job, for the length of each waiting one. It
never decayed.

## Fix

Each client's jobs are estimated by its own turns, which are forgotten once it is idle.

## Test

`test_short_jobs_are_not_judged_by_the_length_of_another_clients` in `tests/node/test_fair.py`.

## Options and wrong guesses

Letting the shared average decay would have mended only the idle case.

## Cost

A crowd's reads are refused only once a turn of its own has shown their length, or they have waited too long. Not timed.
