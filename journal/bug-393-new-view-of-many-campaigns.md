# Bug 393: with very many campaigns, a new view is slow on a spread partition

## How it shows

With 1.2 million campaigns in one minute, a new view took 50 s to take effect, and status said that the home's nodes had "failed repeatedly". The counts were right.
This was one run on a busy machine, with no run on one log to compare.

## Suspected cause

A `Recounted` record holds a whole minute's rows, and each of the home's replicas loads it in one turn of its loop. A checkpoint exports both sums in one turn too.
Measured once by themselves, on a busy machine, `packing.load` took 0.83 s for 1.2 million rows, and `packing.export` 0.49 s. Stalls like these may cause takeovers, and a takeover
interrupts the recount. That chain has not been traced.

## The fix that is left to try

Repeat the run on a quiet machine, on one log and on stripes, and record the loops' lag. If it confirms the stalls, limit the rows in a `Recounted` record, and export the sums outside the loop.

## Test

There is none. The simulator doesn't charge CPU time, and a timing of `packing.load` would test only the suspicion.
