# Bug 2103: the page cut days by the browser's zone rules

**Found by** a model that wrote none of the code.

**How it showed.** Where the browser's rules for a zone differed from `tzdata`, an exact day or month on the page was not the one that was
invoiced. A zone that the browser lacked was shown in UTC.

**Cause.** The page found a day's edges, and wrote every time, with `Intl.DateTimeFormat` in the advertiser's zone.

**Fix.** The page no longer uses the browser's rules. It reads the zone's offsets from `/static/zones/Europe.Berlin`, which the gateway works out
from the same `tzdata` as invoices, and formats shifted times as UTC. That covers ranges, labels, invoices' periods and CSV files.
Asking the server only for the edges would have left the labels an hour off.

**Cost.** One more request when a page opens or the zone changes. A gateway works each zone out once, in a thread.

**Test.** `tests/dashboard/test_zones.py` gives the browser other rules, and none, so it doesn't depend on Chromium's version.

**What remains.** Gateways with different versions of `tzdata` give different offsets. Status already warns of that.
