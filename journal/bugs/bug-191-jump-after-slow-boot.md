# Bug 191: clocks that booted a minute behind could jump a day unquestioned

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

Nodes restarted with clocks a minute behind, which then stepped a day ahead. After 10 s the cluster was healthy, and a day of
future minutes was exact for good. 0.3.0 doubted that step.

## Cause

The fix of bug 23 forgave any step of a clock that was behind the log.

## Fix

A clock that is up to 10 minutes behind the log may only be set to within 10 minutes of it. A larger step is doubted like any
other.

## Test

`test_clocks_that_booted_a_little_behind_may_only_step_a_little` in `tests/log/test_logtime.py`, which failed before.

## Options and wrong guesses

A step to the true time after a long downtime looks the same as one beyond it. Doubting every large step brings bug 23 back for
machines that lost their clock's time while they were off. So a clock that is far behind still begins anew, and one that then
overshoots is bug 25, with that bug's guard.

## Cost

A cluster that was down for over 10 minutes, and boots with clocks just behind its log, waits or needs `--trust-clocks`, as in
0.3.0.
