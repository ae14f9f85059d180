# Bug 445: views have no budget of memory, and slow replays

## How it shows

At the standard load with a lateness of 10 s, a view of a field that is unique to each event took memory from 5.3 to 13.8 GB, and freshness p99 from 267 to 361 ms.
With one sum and two small views, a replay read 0.44 million events/s instead of 12.1 million. [The cost of views](../cost-of-views.md) has the runs.

## Cause

The limit of 10,000 keys is for each advertiser and minute, and few of 12,000 advertisers reach it. Each open minute stays in three folds.
In quiet history nearly every event is a row of its own in each view.

Views' rows also counted wherever rows decide something. They made quiet days look busy, so each day got a block of its own, without roll-ups. That is why read workers cost six times as much.
They cut a replay's tasks to a few days, each of which wrote the same keys again. And a busy day's blocks would have stopped merging at about an hour each.

## The fix

- [Views move to a compressed shelf](../memory-of-views.md).
- Only the campaigns' rows decide blocks, roll-ups and tiers. Compaction gives views blocks of their own, which readers of campaigns never open. Closings and drafts still write one block, since a lost draft is counted again by itself.
- A replay sorts quiet records without tallies (`counting/quiet.py`), and writes 16,384 keys at a time.

With a sum and two views, read workers now cost twice as much, which the sum's second row explains. A replay takes 10 to 12 times the CPU for each event. It writes six times the rows, and parses each event's further fields.

## Tests

`test_a_view_of_a_unique_field_takes_a_tenth_of_a_tally_s_memory` in `tests/measures/test_rows.py`, and `tests/measures/test_files.py`.
