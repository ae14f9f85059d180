# Bug 527: added types counted as nothing on the pages

Found by a model that wrote none of the code.

**How it showed.** Traffic and Breakdown gave 0 events for conversions. Filtered, a replay's note and a preview left out blocked ones.

**Cause.** The pages added up only the four basic counts.

**Fix.** They add up all types. The advertiser's page and the preview had been corrected when they got types.

**Cost.** None.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
