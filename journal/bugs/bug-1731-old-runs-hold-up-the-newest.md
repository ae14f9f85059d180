# Bug 1731: each earlier run that a standby lacked held up the newest for half a minute

No release has this bug.

## How it showed

By reading the code. It was not measured in a cluster.

## Cause

A fold fetches the runs that it lacks one at a time, oldest first, and keeps their ids in memory meanwhile. Each fetch was [spread over up to 36 s](../closings-that-dont-show.md).

- A fold that had been built without ten runs could need six minutes for them, and kept the tables of those six minutes too.
- If a run's only holder had gone silent, every round waited that long for it, until it expired. While syncs are slow, a leader is the only holder for half of each minute.

## Fix

Only the newest run is spread out. The others don't come at a closing.

## Test

`tests/storage/test_spread_copies.py`
