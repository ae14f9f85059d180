# Bug 529: the operators' page hid an epoch's sums and views

Found by a model that wrote none of the code.

**How it showed.** An epoch that changed them read "As in epoch 6", so an undo ended them unnamed. A whole-set replay said that each older minute
keeps its own rules.

**Cause.** Differences knew only rules. `edits_history` was also set if an order's edit only kept each minute's sums.

**Fix.** Differences name sums and views. `edits_history` is false for a whole set of rules.

**What failed.** The first fix left them out beside long lists, which have a shorter summary.

**Cost.** None.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
