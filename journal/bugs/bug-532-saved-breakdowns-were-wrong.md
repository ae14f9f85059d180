# Bug 532: saved files were wrong

Found by a model that wrote none of the code.

**How it showed.** A saved breakdown had `[object Object]`, or no types. Saved counts left out the priced events without a value.

**Cause.** A breakdown's columns were the keys of `other`. Counts had `missing` only for a type that some minute sums.

**Fix.** Breakdowns have the same columns for types as counts. Counts get `priced_without_a_value` if there are any.

**Cost.** None.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
