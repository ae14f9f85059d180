# A preview left out the open windows, and spend the minutes in another currency

Both were caveats in the docs, which **a model that tested billing** showed on a cluster: a preview of -10.00 for an epoch that
blocks 100.00, and spend of 0.00 for 100 clicks.

**The preview** compared staged blocks with served ones, and open windows have neither. It now also counts the minutes without
blocks from the archive, once under the epochs in force and once under the new one, and prices each at its own rates
(`billing/estimates.py`). It already waited for the newest events to be archived. An epoch without a replay gets such a total
too; one that a newer epoch has overtaken leaves those minutes alone.

**Spend** priced minutes in another currency at zero. They now keep their prices, and a campaign lists them under
`other_currencies`. Adding them to `amount` would add dollars to euros. Listing the advertiser once for each currency would
break readers that keep one entry for each.

The script that showed this wanted `amount` to be 100.00 beside a currency of EUR, so that half of it is replaced by the tests.

**Tests.** `tests/billing/test_redefined.py` for the preview. In `tests/billing/test_spend.py`, one story, and the seeded
comparison with a naive count, which used to omit those minutes as well.

**Cost.** A preview reads the open windows' records twice more. That was not timed.
