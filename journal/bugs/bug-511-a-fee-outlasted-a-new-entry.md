# Bug 511: a dated fee outlasted a campaign's later entry

Found by a model that wrote none of the code.

**How it showed.** A campaign changed to a revenue share. A fee that was then dated before that change was carried past it: 260.00 was billed for
200.00.

**Cause.** Edits compared prices as written. An entry that left out an inherited fee seemed not to change it.

**Fix.** They compare a type's prices in effect. A price that an edit names at its inherited value is stored as confirmed, so it still ends an earlier
edit.

**Cost.** No format changes. An entry that `PUT` or 0.5.0 stored at exactly the inherited price no longer ended an earlier edit. That was a wrong bill,
and [bug 760](bug-760-copied-prices-were-guessed.md) undid it.

**Test.** `tests/billing/test_type_prices.py`, which also compares seeded edits with a naive model of the prices in effect.
