# Bugs 1680 and 1681: states that the stream changed late

Both were found by reading, while asking which events a leader may keep from its sheet. See [budgets](../budgets.md). Neither touched an invoice.

| Bug | What happened | Cause and fix |
|---|---|---|
| 1680 | An advertiser stayed `spent` although it had money left. | The meter took a spent budget for final until the terms changed. But an earlier event can use up a campaign's total, so that its later events are free, and no longer use the advertiser's budget. While anything of an advertiser is spent, an event before its latest stretch now has it evaluated. |
| 1681 | While someone polled `/v1/spend`, `spent` could come a whole look late. | A gateway asked right after one look for the next. Any look that began after the question counted as its answer, also that of a poll. Now it must begin at the tick. |

The tests are in `tests/billing/test_budget_model.py`.
