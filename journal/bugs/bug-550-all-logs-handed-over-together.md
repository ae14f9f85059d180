# Bug 550: one node that couldn't archive kept windows from turning exact

**Found by** a model that wrote none of the code. One node's folder for files was unusable, and a closed window was still not exact after 210 s.

**Cause.** A leader whose closing is 3 minutes overdue gives way. A step needs every stripe, so all their leaders gave way together, and one log always landed on the faulty node.

**Fix.** A stripe's leader answers only for its own work. It gives way if its parts have failed for a minute, or if a part or a count takes 3 minutes.
If a stripe fails to count its archives, the home counts them.

**What failed.** The first version watched only the parts. A count that hung would then have made no stripe give way.

**Cost.** Parts that fail everywhere, as without a needed file, now cause a handover after one minute instead of three. If a job hangs, the home's leader
gives way too, and may land on the faulty node for a further 3 minutes.

**Test.** The four cases of `test_windows_turn_exact_…` in `tests/simulator/test_sick_stripes.py` fail without the fix. The finder's script held three times in three, in about 68 s.
