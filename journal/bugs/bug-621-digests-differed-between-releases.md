# Bug 621: nodes of 0.5.0 and 0.6.0 said that fast and exact counts differ

**Who found it.** A model that wrote none of the code saw the alarm once, and found the likely cause by reading.

**How it showed.** With one new node beside two of the real 0.5.0, a minute with a sum and a view raised the alarm when it closed.
No count was wrong.

**Cause.** Each replica compares its counts with the digest in a `Cutover`. Since rows of views may lie partly on the shelf, the
digest of added types, sums and views became a weighted sum. 0.5.0 hashes each row. Nothing said which a record had, so the same
held for the records that 0.5.0 had left in a log.

**Fix.** A `Cutover` says which digest it has, and gets the new one only at level 6. The record decides, and not the level, since a
step may begin before the level rises. The old digest needs each shelved window added up. So a replica takes the closed minutes
out of its fold, and does about 30,000 keys with each further entry.

**Rejected.** Not comparing below level 6 would leave the old nodes' alarms, and drop the check just when releases could differ.

**Cost.** Below level 6, shelved windows are unpacked once more, and while that takes more than one entry, streams reload the
windows that closed. Neither was measured.

**Test.** `tests/upgrade/test_digests.py` compares digests with the real release's, and runs mixed nodes.
