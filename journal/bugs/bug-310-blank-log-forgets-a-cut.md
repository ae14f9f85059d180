# Bug 310: a log that began again forgot a cut of retention

## Who found it

A model that tested the operator's tools.

## How it showed

Retention was cut from 60 to 5 days and raised again, and a partition then lost all its disks. After `trust-disks` its floor lay 60
days back. Events that had been rejected were saved, and expired minutes read as zeros.

## Cause

An empty log takes its floor from the first retention. [Bug 284](bug-284-first-retention-returns.md) let the newest change lower that floor, but raising it was
bounded by the retention in force and by the speed limit.

## Fix

A floor may always leap to that of the log's last change of settings, and no event below that is admitted. A log that began again
records the change with at least the floor that the retention in force gives.

## Test

`test_nothing_expired_returns` in `tests/configure/test_blank_log.py`.

## Options and wrong guesses

Setting the floor in the `Configure` record itself would skip what `Expire` does for files, books and replays, and such a log may
hold events by then.

## Cost

None. Until the floor has leapt, just after the change is archived, those minutes read as zeros, like all others of the lost log.
