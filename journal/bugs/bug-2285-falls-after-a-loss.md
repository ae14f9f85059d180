# Bugs 2285 and 2286: the test for lost billed events was wrong both ways

**Fixed, with a remainder.** Found by a model that wrote none of the code, in the fix of bugs 2031 and 2221. No release has them.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 2285 | After a restore, all events came back. A replay then found 100 duplicates, and no invoice ever credited them. | Any fall in a campaign's events passed for a loss. But a plugin's own identity lowers them too. | A fall doesn't count as a loss once the period has been replayed under a plugin's definition. |
| 2286 | 100 clicks stayed lost. After 100 late impressions, the next invoice was -99.90. | All types were added up. | Each type is compared by itself. Under other epochs, the falls together must fit in the events that are now invalid. |

That first fix guessed in the other direction: a period that really lacked events, and was then replayed under a plugin's definition, was refunded for them.
And late events at a lower price could stand in for lost ones of the same type.

**Second fix.** Counts under different epochs can't be compared, so they no longer are. If a replayed period seems to lack something, the leader recounts its raw records under the epochs
that were billed, as `verify` does. Each campaign is then compared with its billed lines, by type and by price. The exception for plugins is gone.
This also frees a period that has lost only invalid events, which the old rule froze.

Keeping the number of raw records in each invoice was not built. It would not help invoices of 0.7.0, and resent events change that number.

**Cost.** One recount of the period for each invoice, but only if it was billed before a loss, has been replayed since, and would be refunded or lacks events. It ends with the period's next adjustment. It was not timed.

**What remains.**

- Late events of the same campaign, type and price can stand in for lost ones. The advertiser then isn't billed for them, and is never refunded. Only the billed events' ids could show that, and the books don't keep them. `tests/known_bugs/test_2285_late_events_hide_a_loss.py` shows it.
- No recount is possible once the period's raw records have begun to expire, or if the billed rules were lost. The invalid events must then explain every fall, so a plugin's duplicates are not credited.

**Tests.** `test_late_impressions_do_not_stand_in_for_lost_clicks` and the four after it, in `tests/backup/test_simulated.py`.
