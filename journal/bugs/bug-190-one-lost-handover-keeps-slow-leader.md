# Bug 190: one lost invitation kept a slow leader for 10 s

## Who found it

The project's own simulator test, after an unrelated fix had shifted its schedule.

## How it showed

Seed 5 of `test_leaders_leave_a_slow_machine…` began to fail. Over 40 seeds, leaders left within 0.9 s in 39, and after 10.9 s in
one. 0.3.0 gave the same with another seed.

## Cause

A leader sent `Handover` once, and tried again only after 10 s. A trace showed that the successor never acted on it. It ignores
one that a later entry has overtaken, and a slow leader goes on appending.

## Fix

The invitation is sent up to three times within the second that a handover may take.

## Test

That test, with its seeds and limits unchanged.

## Options and wrong guesses

Bisecting named the commit that times steps by the real clock, and I first looked for the cause there. Running the same 40 seeds
on the release showed that it had only moved the bad luck.

## Cost

Up to two more small messages in a handover that is slow.
