# Old prices were shown as live

**Found by** a model that tested the web pages in Chromium. After a backdated price, the old spend stayed for a minute under "Live".

**Cause.** Rates were read once a minute, and had no part in the page's freshness.

**Fix.** They are read every 1.5 s. If the last good reading was asked for over 5 s ago, the page says "Delayed" and why, and its
CSV files say `stale`. Faster polling alone would have left the same lie whenever that one request fails. The rates' version in
every answer of counts would save the requests, but changes the fastest path for the sake of one page.

**Test.** `tests/dashboard/test_prices.py`, with a backdated price and with rates that can't be read.

**Cost.** Each visible page asks its leader for the history of rates 40 times as often, and less often if that is slow.
