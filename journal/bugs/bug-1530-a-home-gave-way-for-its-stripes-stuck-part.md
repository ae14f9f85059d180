# Bug 1530: a home gave way because a stripe's part was stuck

## Who found it

`tests/simulator/test_sick_stripes.py`, once rounds had another timing.

## How it showed

One node's step worker hung. Its stripe gave way after 180.25 s, but the sound home had already given way after 180.05 s, and to that same node. So windows waited for three more minutes.

## Cause

Both timers were 180 s. The home's begins at the closing, and the stripe's when its part arrives, a moment later. The test had passed only while the home happened to choose the other heir.

## Fix

While a step of a spread partition is due, its home waits 20 s longer.

## Test

The same one, which now also requires that the home keeps its leader.

## Cost

If the home's own worker hangs, a spread partition's windows wait for 200 s, and not 180.
