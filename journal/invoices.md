# Invoices

**Problem.** An invoice never changes, but the counts behind it do. All that is billed for a period must still add up to
its exact count, and each invoice must be checkable against raw records long after its epoch was replaced.

| Question | Choice | The alternative, and why not |
|---|---|---|
| Where are they kept? | In the advertiser's partition, as values set by compare-and-swap on its books. | In the metadata store they would be apart from the counts' log, and 12,000 a month is not small. |
| What is an adjustment? | The current count less all that was billed. | Tracking each amendment and replay needs history, and one missed record is wrong for ever. A difference corrects itself. |
| How is it priced? | The change in counts is priced, and rounded once. | Pricing the new total and subtracting what was paid can't drift by a cent, but then a line's amount doesn't follow from its own counts. Half-to-even is symmetric, so a rollback credits exactly what its replay charged. |
| What if counts change during issuing? | Nothing: the invoice pins what it saw, and the next one adjusts. | Checking the counts when the record is applied could starve invoicing under steady amendments. |
| Which position is pinned? | One: how far the log was archived. Every exact minute equals a recount to there. | Each minute's own `through` would be up to 44,640 numbers for a month. |
| Where are the pinned rules? | Once for each partition and epoch. | A rule set can hold 100,000 values, and every checkpoint copies the books. |
| A new currency? | Allowed. An invoice is refused only if an adjustment is due in the old one. | Refusing the change while any period can still be adjusted would refuse it for ever to an advertiser that is billed monthly. |
| A partly expired period? | No more adjustments. | Its count is unknown. Keeping counts by day would make the books 30 times larger, and recounting the rest from raw records costs a replay for each run. `docs/invoices.md` gives the retention that avoids this. |

## Measurements

12,000 advertisers with 10 campaigns each and 1,200,000 events over two months, on three nodes, with 32 requests in
flight. One run, on a shared 32-core AMD EPYC machine.

| Work | Time |
|---|---|
| Set 12,000 rates | 3.4 s |
| Bill the first month | 19.9 s |
| Bill the second month, which also rereads the first | 34.1 s |
| The same run again, with nothing left to issue | 2.2 s |
| Verify one invoice | 0.17 s |
| Audit both months for everyone | 3.7 s |

One request for each advertiser is quick enough, and resumes by itself because it is idempotent. So there is no batch
endpoint, and no run to keep state for.
