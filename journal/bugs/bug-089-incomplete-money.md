# The page's money was incomplete, and its CSV files didn't say so

**Found by** a model that tested the web pages in Chromium. With 260 campaigns, of which the 60 smallest had their own price, the
tile and the chart's CSV said 660 where 1,200 was owed, and the table's CSV had 200 rows. A month in USD showed as 0 EUR.

**Cause.** The server adds up the campaigns beyond the top 200, and the page priced that sum at the standard rates. The table saved
only its page. Every estimate was in today's currency.

**Fix.** A window whose sum may hide a campaign with its own price is read whole, once for each version (`parts.js`). The table's
CSV reads every campaign. A range takes the currency of its end, and each CSV row names the currencies that it leaves out.

**Options.** Dropping `top` would download every campaign of every window at each poll. Further reads inside the stream would let
its messages queue, and be called fresh, so such an advertiser's last hour is polled instead. Pricing on the server would be
lightest, but is new API.

**Test.** `tests/dashboard/test_many_campaigns.py` and `test_prices.py`. The first used the table's CSV to see each page of
rows. It now compares both the screen and the CSV with the invoice.

**Cost.** For such advertisers, one more read for each window at first, and then for each changed one. A range across a change of
currency still gives no amount for the earlier one.
