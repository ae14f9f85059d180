# Bug 766: three small untruths on the pages

Found by a model that wrote none of the code. They were left over from bugs 528, 531 and 533.

| How it showed | Cause | Fix |
|---|---|---|
| A flat-rate credit for a blocked bot was explained by "sum 30.000000" and the notice "Revenue is summed". | Any epoch that changed the campaign was quoted. | An adjustment leaves out sums without a price, and epochs that moved nothing else. |
| Rates from midnight in Tokyo "begin on Jan 28, 15:00". | Only current rates gave the page its zone. | Before any rates are in force, the first ones do. |
| RSD -1.20 was shown as "-RSD 1" before an activation. | The browser's minor unit differs from that of invoices. | Previews keep the amount's own digits. The estimated spend had the same fault, and now takes its digits from the rates. |

**Cost.** No request is added. So whether a replay moved only sums is judged by the advertiser's totals, as in its note. If it also moved counts
that cancel out exactly, its notice is left out of adjustments that don't price the sum.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
