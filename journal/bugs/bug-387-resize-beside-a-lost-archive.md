# Bug 387: a resize beside a lost archive makes open windows unreadable

## How it showed

The history check failed with `--spread` and seed 106. `lose-archive` came just after an order to resize, and six advertisers had no closing for 41 s.
The counts returned with the file, and no answer was wrong.

## Cause

A planned stripe reads the archives of the last `dedup-window`. If one was lost, it told its home, which called `fold_without`. From then on the whole
partition counted without that file, so its recent and open windows got 503. The running folds didn't need the file: without the order, reads stayed at 200.

## Fix

A stripe that is only planned now waits for the file, and leaves the old logs in charge. A takeover still has this effect, as
`docs/lost-files.md` says.

## Test

`test_a_resize_waits_for_a_lost_archive_that_the_running_folds_do_without`, in `tests/simulator/test_stripes.py`. The same steps on real nodes
failed before the fix, and passed after it.

## A wrong guess

The lost file spanned 41 days, which first looked like a mistake of the stripes. It was a *scattered* file, which any small step may write.
