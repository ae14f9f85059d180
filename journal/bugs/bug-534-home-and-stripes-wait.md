# Bug 534: after `trust-disks`, a home and its restarted stripes waited for each other

**Found by** a model that wrote none of the code. No command brought the partition back.

**Cause.** A restarted stripe asks its home for the files that its fold needs. It had been released further than the home had archived, and the home took that
for a sign that it was deposed. The home's next step needed that stripe.

**Fix.** [Bug 391's fix](bug-391-home-goes-back-before-a-resize.md) had it already: the home answers a survivor of an accepted loss, however far ahead that is. It cost nothing more.

**Test.** `test_restarted_stripes_that_are_ahead_of_their_home_get_their_folds` in `tests/simulator/test_recovering_stripes.py`. It fails if that exception is taken out of `stripes/warming.py`.
