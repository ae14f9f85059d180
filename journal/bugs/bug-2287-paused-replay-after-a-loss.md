# Bug 2287: after `trust-disks`, a paused replay's minutes were billed under the old rules

**Fixed.** Found by a model that wrote none of the code. It is bug 2033 by another route.

**How it showed.** A replay that blocks a farm was activated and paused, and a minute closed under it. Two disks were lost, and the clicks were sent again. The minute was invoiced at 500.00 for 0.00, with a clean status.

**Cause.** After a loss, invoices wait until the log has repeated its epochs. That check left out paused replays, since they hold up no invoice otherwise. But before the loss the epoch had governed the live windows, and afterwards only its replay recounts them.

**Fix.** The exception is deleted. The 503 says to resume the replay.

**Cost.** After an accepted loss, a paused replay holds invoices even if no window closed under it.

**Test.** `test_nor_are_they_after_a_loss_that_nothing_has_shown` in `tests/backup/test_simulated.py`.
