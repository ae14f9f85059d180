# Bugs 2285 and 2286: the test for lost billed events was wrong both ways

**Fixed, with a remainder.** Found by a model that wrote none of the code, in the fix of bugs 2031 and 2221. No release has them.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 2285 | After a restore, all events came back. A replay then found 100 duplicates, and no invoice ever credited them. | Any fall in a campaign's events passed for a loss. But a plugin's own identity lowers them too. | A fall doesn't count as a loss once the period has been replayed under a plugin's definition. |
| 2286 | 100 clicks stayed lost. After 100 late impressions, the next invoice was -99.90. | All types were added up. | Each type is compared by itself. Under other epochs, the falls together must fit in the events that are now invalid. |

**Cost.** None measured.

**What remains.** Counts can't tell which events came back.

- A period that really lacks events, and is then replayed under a plugin's definition, is refunded for them, as in 0.7.0. Freezing it instead would keep money that the advertiser may be owed.
- Late events of the same type can stand in for lost ones. That changes the bill only if their price differs.

Telling these apart needs the number of raw records that each invoice billed, which the books don't keep.

**Tests.** `test_late_impressions_do_not_stand_in_for_lost_clicks` and the one after it, in `tests/backup/test_simulated.py`.
