# Bug 1701: a read waits for three late reports in a row

**Open.** It costs time, and no answer was wrong. It is of the kind of bug 461.

## How it showed

`test_the_promises_hold_while_reports_are_late_at_random_and_rules_change[4]` delays one report in five by 0.6 s, also after the faults have ended. Other changes shifted its timing, and a final read then passed its 1.5 s.

## Cause

The read arrived at 93.39 s, as a round began. That round and the next each had a late report, which explains 1.2 s. Another stripe's report of 94.27 was late too, and the next requests left at 94.88.

A round waits three times as long as its quickest answer took. If that one is itself 0.2 s late, the round waits 0.6 s for another stripe. Meanwhile the stripe that the read needs has answered its old question, and is asked no new one.

## What was tried

While a stripe is left behind, a round could go on 0.12 s after it began, or at its first answer (`experiments/short_rounds_beside_a_late_stripe.patch`). These are 800 confirmed reads of three stripes in the simulator, with one seed:

| Each report's delay | Mean wait, s: today; with the patch | Longest, s | Rounds |
|---|---|---|---|
| None, 0.2 or 0.6 s | 0.77; 0.69 | 1.89; 1.46 | 454; 596 |
| 0.1 to 0.9 s | 1.22; 1.16 | 2.49; 1.88 | 181; 416 |
| 0.4 to 0.6 s | 0.85; 0.85 | 1.20; 1.20 | 162; 162 |
| The same, and 1.5 s more for one in a hundred | 1.04; **1.12** | 2.79; 2.74 | 151; **378** |

**It is not kept.** The long wait is also what brings stripes that are slow alike back into step. Without it they cost their home 2.5 times the rounds, and they are slow alike when that home is short of CPU (bug 461).

## Test

`tests/known_bugs/test_1701_late_reports_add_up.py` has fixed delays, and passes with the patch.

For the seed above, one of the three final reads may go unanswered. All other checks still run and pass, and the test then counts as an expected failure. The times above come from a repeat with prints.
