# Bug 744: any other change let new events without a value pass unasked

- **Found by:** a model that wrote none of the code, in the second fix of bug 524.
- **How it showed:** `of_sum` moved from 4 accepted events to 4 others, and one late click came. The invoice got 200 instead of 409.
  So it did for exchanged rules beside a new `cpc`.
- **Cause:** moved prices and exchanged rules were looked for only if none of the campaign's figures had changed.
- **Fix:** they are looked for whatever else changed, and add to the adjustment's causes.
- **Cost:** after new rates, a changed campaign with such events is priced again for each part of its period. Not timed.
- **Test:** `tests/measures/test_replayed_sums.py` has both cases.
