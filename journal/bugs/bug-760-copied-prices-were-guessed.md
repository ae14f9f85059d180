# Bug 760: edits guessed which prices were copies

Found by a model that tested the third correction of [bug 512](bug-512-an-edit-dropped-an-inherited-price.md).

**How it showed.** Three wrong bills, which 0.5.0 gets right:

| Story | Billed | Due |
|---|---|---|
| A campaign keeps its fee when the default rises. An earlier-dated edit overwrites it. | 20.00 | 50.00 |
| A copy of a default that was since changed ends an edit of the campaign's share. | 270.00 or 470.00 | 170.00 |
| A file that changes only the cpc ends an edit of a fee that equals the default one. | 250.00 | 270.00 |

**Cause.** A campaign's new entry for a type copies the price that the edit doesn't name. The books didn't say so, and later edits took
a price for a copy if it equalled the default. A named price can equal it, and a copy stops doing so when the default is edited.

**Fix.** Each revision lists its copies, and the guesswork is deleted. A price that a campaign inherits or has as a copy on both sides of a date doesn't change there.
One that it names where it had no entry does, as in 0.5.0 and as for `cpm` and `cpc`.

**What failed.** I corrected the guess twice in order to keep the format, and each correction billed wrongly in another way. The property test made one edit, and all these need two or more.

| Also rejected | Why |
|---|---|
| Let a copy follow later edits of the default | The rates show it as the campaign's own entry, so an edit would change a price that it doesn't name. |
| Store only what each edit names | A `PUT` changes the prices at the next date too, and that date's copies would need a guess again. |

**Cost.** A revision has one more field, the key of its list. Equal lists share an entry, as equal tables of campaigns do. Earlier releases ignore the field and read the same prices.
An edit that one of them makes during an upgrade takes the copies for the campaign's own prices.

**Tests.** The last three in `tests/billing/test_type_prices.py`. The first compares twelve edits in a row with a naive model. It failed 5 seeds of 40 before, and none of 600 after.
