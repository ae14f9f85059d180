# Bug 460: after an accepted loss, a window's figures did not agree with each other

A minute has two blocks and two archives. One block and the other's archive are given up. What is left are the counts of one set of events, and the raw records of another. Nothing says how far the two overlap.
Each measure then got the larger of its two values. On a real cluster, one impression of 0.25 and one of 3 gave a count of 1 and a sum of 3.002512, since a sum is stored in three parts. The view said 0.25.

| Option | Figures agree | What is billed |
|---|---|---|
| The larger value of each measure | No | Never more than the truth, and the most that can be proved |
| Keep only the served counts where any of them exceeds the recount | Yes | Less: it drops events whose raw records are still there |

We first kept the first option, and stated the limit. But a sum that no set of events has can't be defended on an invoice, so a window with types, sums or views now takes the second (`archive/tally.py`).
A window with only the four counts still takes the first. A view is judged by itself too, since it has blocks of its own: if only those survive, the campaigns are still counted from the records.

`test_a_backfill_never_mixes_served_counts_with_those_of_other_events` in `tests/measures/test_rows.py` fails without the fix.
