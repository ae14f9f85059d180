# Bug 531: a block without a replay showed no money

Found by a model that wrote none of the code.

**How it showed.** Neither its preview nor the question before activation had an amount.

**Cause.** The page showed amounts only for replays.

**Fix.** It shows them whenever an advertiser is affected.

**Cost.** None.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
