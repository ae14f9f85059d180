# Bug 512: an edit dropped a campaign's inherited price

Found by a model that wrote none of the code.

**How it showed.** `--campaign C --each T=7` ended C's inherited `of_sum`: 70.00 was billed for 270.00.

**Cause.** A campaign's new entry began empty, and replaced the default one.

**Fix.** It begins as a copy of the default entry of its minutes.

**What failed.** The first version also copied during a change of currency, which gave a fee to a campaign that had none. It also let the order of one
request's edits decide what was copied.

**Cost.** The copy does not follow later edits of the default. That would need a new format.

**Test.** `tests/billing/test_type_prices.py`, which also compares seeded edits with a naive model of the prices in effect.

**The fix caused a wrong bill,** which a model that tested it found: 470.00 for 170.00. The copies changed where the default did, and that counted as a change of the
campaign's own price, so it ended a later edit. A price that an edit stored, and that equals the default on both sides, now ends nothing unless the edit named it.
The property test made only one edit, so it could not see this. `test_copies_of_a_default_that_changes_end_no_edit_unless_they_were_named` does.

**So did that correction,** as the next model found: 180.00 for 480.00. A price that was named beside another change, or in a whole set, passed for a copy, and an earlier edit overwrote it.
Every named price that equals the default is now confirmed. A date's first revision never counts as a copy, nor does a price that an edit changed there. That also covers what 0.5.0 stored without confirmations.
If one request both gives a campaign its entry and changes the default at a later date, that copy does end a later edit, and the edit's note says so.

**That one did too.** [Bug 760](bug-760-copied-prices-were-guessed.md) replaced both corrections with a list of the copies.
