# Bug 453: one request could set rates twice

The history check of an upgrade failed `rates` and `spend` on a starved machine, while the nodes still ran 0.4.0. We first took it for a gap in the check's model. But the history showed an advertiser's first rates twice,
set 3.5 s apart, by one request that was answered 200.

## Cause

A gateway reads the books' version, and sends the rates with it. If the answer was lost, it sent them again. That copy met the version that the first had made. The gateway took this for a rival's change, and began again.
So the first rates were also set as a change from the next minute. Prices that were later dated back then ended at that minute, and the old ones returned. The second write could also undo a real rival's change.

## Fix

After a lost answer, the gateway sends the rates only with the same version. If that has passed, it asks whether these prices hold, as the Python client does, and answers 503 if they don't.
`tests/simulator/fleet/test_lost_answers.py` has both cases.

## What is left

A gateway of 0.4.0 still does this during an upgrade, and no change of ours can reach it. The manual says not to set rates while machines restart,
and the check's first restart now waits until the first rates are set. Later changes of rates still meet the restarts.
