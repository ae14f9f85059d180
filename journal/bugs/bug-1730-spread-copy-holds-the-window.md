# Bug 1730: a run that was copied slowly kept other copies from asking ahead

No release has this bug.

## How it showed

By reading the code. In a test with a round trip of 70 ms, one resting copy held 9 MiB of the node's window of 11 MiB, which left no room for another chunk.

## Cause

A node asks a distant source for chunks ahead of need, and all its transfers share [one window](../regions.md) for that. A copy that is [spread over up to 36 s](../closings-that-dont-show.md) filled it with requests that only waited for their time.
Steps' copies, which windows wait for, then got one chunk in each round trip. Within a region nothing is asked ahead, so no benchmark showed it.

## Fix

A copy asks ahead only while it is not spread out. It begins to once somebody waits for it.

## Test

`tests/storage/test_spread_copies.py`
