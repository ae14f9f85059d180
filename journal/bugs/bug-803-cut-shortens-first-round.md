# Bug 803: a cut shortened a replay in its first round, and its activation said nothing

Found by a model that wrote none of the code.

**How it showed.** A replay of 60 days was ordered for a preview. Before it was `staged`, retention was cut to 30 days. Its activation got 200, and the invoice credited 100.00 of 200.00.

**Cause.** The timeline noted lost minutes only for a replay that had finished a round. One that had not begun in a partition was shortened silently too.

**Fix.** At an activation each leader compares the order's first minute with that at which its replay begins, or would. If counts between them still matter, the activation gets 409.
That needs no record, so it holds at every level.

**Rejected.** Making a cut wait for every replay would let a paused preview keep addresses for seven more days, and a cut is promised to wait only for staged and activated ones.

**Cost.** Once those minutes are filed in the books, a leader doesn't look whether they had counts, and refuses anyway.

**Test.** `test_an_activation_hears_of_minutes_that_expired_before_they_were_staged` in `tests/timeline/test_expiring_replays.py`.
