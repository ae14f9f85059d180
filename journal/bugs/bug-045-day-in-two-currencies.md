# An expired day with a change of currency could never be invoiced

**Found by** a model that tested billing. The whole day spans two currencies, either part splits an expired day, and rates
below the floor can't change: 409, 409 and 410.

**Cause.** The books carry expired counts by local day, and an invoice had to take a day whole.

**Fix.** A stored day already has a part for each revision of the rates. It is now cut where the currency changes as it is
read (`billing/days.py`). Cutting days as they are written would have left the stored ones stuck. A day's invalid events aren't
kept by part, and go to the first; they only serve to name the causes of adjustments. No format changed.

**Test.** `test_a_kept_day_is_cut_where_its_currency_changes` in `tests/billing/test_uninvoiced.py` bills the two parts in both
orders, while the floor goes on through the day.
