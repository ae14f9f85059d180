# Bug 506: spend repeated a campaign with zeros

Found by a model that wrote none of the code.

**How it showed.** After a takeover, three idle minutes or first rates, `/v1/spend?after=` gave a fresh 0.00 for a campaign with a sum or an added
type.

**Cause.** The sheet numbers a campaign's further measures like campaigns, under the same name. A cursor from another sheet selected every number, so
the JSON repeated the key, and parsers kept the last copy.

**Fix.** Only campaigns' own numbers are written.

**What failed.** The history check's advertisers with sums did not read spend. They now follow it with a cursor, and no answer may repeat a key.

**Cost.** None was measured.

**Test.** `check_spend` in `tests/measures/test_history.py`. With the fix taken out, `tests/history_check/test_short_run.py` found 403 violations of
`spend` and 198 of `sums and views`.
