# Bug 553: status never named some of over 20 lost files

**Found by** a model that wrote none of the code. All 16 named files were given up, 17 more were never named, and the minute stayed unreadable.

**Cause.** Status describes 20 absences. Indexes and files that were given up kept those places until the others were given up too.

**Fix.** Files that can be given up come first.

**Cost.** None.

**Tests.** `test_status_names_the_files_that_can_be_given_up_before_all_others` in `tests/simulator/test_lost_files.py` fails without the fix.
