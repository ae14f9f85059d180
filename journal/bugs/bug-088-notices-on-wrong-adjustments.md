# An invoice quoted notices on adjustments that they didn't cause

**Found by** a model that tested the web pages in Chromium. Two replays each changed one campaign, and every adjustment quoted both
notices. The chart's detail quoted them on untouched windows, and an invoice dropped them silently if they couldn't be read.

**Cause.** Notices were matched by their span of time alone.

**Fix.** `GET /v1/epoch-notes?campaigns=true` names the campaigns that each replay changed, and a notice is quoted only for those.
Where the list was not kept whole, the quote says that it may be about others. The chart quotes it only on a window that holds such
a campaign. An invoice and its CSV say when the notices could not be read.

**Options.** The existing `campaign=NAME` would take a request for each adjustment, and an invoice can have thousands.

**Minutes.** The first fix knew campaigns but not their minutes, so a notice still appeared on other periods of a changed campaign.
The switch now compares the listed campaigns by the minute (`epochs/changed_minutes.py`). Doing so for 90 days of every campaign
would read billions of counts, so past 2,000,000 it compares days, and past 20,000 ranges it keeps one for each campaign. A period
that only overlaps such a rough range quotes the notice as perhaps about other times.

**Test.** `tests/dashboard/test_invoice_notices.py` and `tests/slowpath/test_changed_minutes.py`; the chart's narrowing has no test
of its own.

**Cost.** Up to 10,000 names and 20,000 ranges for each of ten replays in the checkpoint, and in that answer when they are asked
for. A switch reads the changed campaigns' blocks once or twice more. Not timed.
