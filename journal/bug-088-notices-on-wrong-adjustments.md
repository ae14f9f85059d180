# An invoice quoted notices on adjustments that they didn't cause

**Status:** partly fixed.

**Found by** a model that tested the web pages in Chromium. Two replays each changed one campaign, and every adjustment quoted both
notices. The chart's detail quoted them on untouched windows, and an invoice dropped them silently if they couldn't be read.

**Cause.** Notices were matched by their span of time alone.

**Fix.** `GET /v1/epoch-notes?campaigns=true` names the campaigns that each replay changed, and a notice is quoted only for those.
Where the list was not kept whole, the quote says that it may be about others. The chart quotes it only on a window that holds such
a campaign. An invoice and its CSV say when the notices could not be read.

**Options.** The existing `campaign=NAME` would take a request for each adjustment, and an invoice can have thousands.

**What remains.** A replay records the campaigns that it changed, but not their minutes. So its notice can still appear on another
period or window of the same campaign. That needs a new record at the switch, for which there was no time.

**Test.** `tests/dashboard/test_invoice_notices.py`; the chart's narrowing has no test of its own.
`tests/known_bugs/test_088_notices_on_wrong_adjustments.py` shows what remains.

**Cost.** Up to 10,000 names for each of ten replays in that answer, only when they are asked for.
