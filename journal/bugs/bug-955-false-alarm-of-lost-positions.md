# Bug 955: stripes logged a loss that had not happened

**Found by** a model that wrote none of the code. After a spread partition's leader was paused for 8 s, every stripe logged the error "its home has forgotten a step, so positions ... are lost".
That happened in 5 of 5 pauses, and the counts were right.

**Cause.** The deposed leader woke and asked for a stretch from before the latest step. A stripe can't tell that from a home that has gone back, and it logged as it answered. The answer was never committed.

**Fix.** The stripe logs nothing. The home's leader logs a stretch's lost positions once its `Gathered` record has taken effect.

**Cost.** A leader that dies just after that commit leaves no line. The error now also appears for positions that were lost through `trust-disks`.

**Tests.** `test_a_question_from_before_a_step_logs_no_loss`, in `tests/simulator/test_home_goes_back.py`, fails without the fix. The next test there now demands one line for a real loss.
On real processes, 5 more pauses gave no such line.
