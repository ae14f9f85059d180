# Bug 2035: evidence marked resent events as newly billed

## Who found it

A model that wrote none of the code.

## How it showed

An invoice rightly adjusted one click, and its evidence marked 401 as billed.

## Cause

Evidence takes the records up to the earlier invoice's position for billed. After a restore, resent events have later positions.

## Fix

If that position is lost, the evidence for this adjustment gets 410, as that of the earlier invoice does. Nothing records which events a lost log held. The invoice's own period, and later adjustments, have their evidence.

## What it cost

`kestrel invoice evidence` needs `--skip-expired` for that one invoice.

## Test

`tests/backup/test_simulated.py`
