# A month left hours on no invoice, or reached into the next

Bugs 40 and 41, **found by** a model that tested billing.

- After an invoice for the end of a month and a move west, the next month began eight hours after it. A month met only
  neighbours that were labelled as months.
- A month ended where the next one's label began. If that month was billed in two parts, the label is on the second, so the
  month took in the first: it got 409, or that part's invoice.

**Fix.** `period_of_month` knows every zone that the advertiser has had, from its revisions. A month's edge may lie anywhere
between its places in those zones, and there it meets any invoice. No format changed, and a month that has an invoice keeps it.

A fixed tolerance of 26 hours would have needed no zones, but would move the months of advertisers who never changed theirs: an
invoice that ends an hour before midnight would hand that hour to the next month.

**Test.** `tests/billing/test_months.py` bills five months in 100 seeded ways, in parts, in and out of order, through changes of
zone and currency. The invoices must tile the time, bill each click once, and come back the same when asked for again.

Periods that an operator gives by `from` and `to` are taken as given, so those can still leave a gap.
