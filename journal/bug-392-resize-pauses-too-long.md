# Bug 392: under load, a resize pauses impressions for over 3 s

## How it shows

With `benchmarks/stripes.py`, the longest pause was 3.6 s at 600,000 events/s. It was 19 s for a partition that was already overloaded. Both are [single runs](stripes.md#measurements), and the counts were right.

## Cause

From `Drained` to `Opened`, no log takes impressions. That lasts for a whole step, and then the new stripes read its files. The overloaded home also decoded
every event in order to refuse it, which probably starved that step.

## The fix that is left to try

Gateways now send impressions to the new stripes from `Drained` on. That has not been measured, so repeat both runs first. If the pause is still too long,
let the home refuse impressions gradually before `Drained`, and give its step priority. Spreading by load stays off until then.

## Test

There is none. The pause comes from the CPU time of hundreds of thousands of events a second, which the simulator doesn't charge. A test that delayed
the step on purpose would only measure its own delay.
