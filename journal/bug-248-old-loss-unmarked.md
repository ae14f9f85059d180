# Bug 248: a loss that 0.3.0 had accepted had no `incomplete` mark

## Who found it

A model that tested the operator's tools.

## How it showed

Under 0.3.0, 100 late events were given up with an archive. After the upgrade their day was exact and unmarked, and so was its invoice.

## Cause

Only applying the record of the loss made the mark, and a checkpoint had passed that record.

## Fix

Reading a checkpoint or backup of an earlier format marks the minutes of every archive that was given up while late events waited for
it. Earlier releases kept no trace of the other case, counts that were lost together with their archive, so that can't be marked.

## Test

`tests/timeline/test_old_losses.py`. `tests/known_bugs/test_248_old_loss_without_a_trace.py` is expected to fail.

## Options and wrong guesses

Marking the minutes of every archive that was given up would call many right counts incomplete. The tester also suspected that replicas
whose checkpoints lie on both sides of such a record give its windows different versions. That was not run.

## Cost

The mark comes without a new version, so a follower of the feed doesn't hear of it.
