# Bug 533: small untruths on the pages

Found by a model that wrote none of the code.

**How it showed.** Half cents were rounded up. An adjustment named no price of a type. Future rates read "no rates are set". The whole-set form took
`p1, p2` as one name. A trailing space gave "No events". Notices outlasted a drain or a staged epoch.

**Cause.** In turn: the browser's default rounding; an adjustment's prices are in its `lines`; only current rates were looked at; only the other form
had the check; the name was sent as typed; only the next order cleared a notice.

**Fix.** The page rounds half to even, names the new prices, says when rates begin, asks before it takes such a name, and trims a typed one. Each poll
withdraws outdated notices.

**What failed.** Refusing such names would leave no way to block a publisher with a comma in its name.

**Cost.** An adjustment's old price is still only on the invoice that it corrects.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
