# Bug 622: trimming for older nodes dropped fields that they need

**Found by** a model that wrote none of the code. `cluster wait` never passed at a gateway of 0.5.0. Without a coordinator, that gateway called live nodes down, and advised `trust-disks`.
It also made `test_a_successor_takes_over_and_moves_nothing` fail by chance. No release had it: it came with level 6.

**Cause.** `levels.trimmed` left out any field whose value was the default of any field of its struct. So a report lost `partition` if that was 0.
By reading, it also dropped the tag of a struct that is written as an array.

**Fix.** Each field is compared with its own default, and tags stay.

**Why no test saw it.** The tests compared the shapes of types, and their commands knew an upgraded gateway too.

**Tests.** `test_trimming_keeps_all_that_is_not_new` in `tests/upgrade/test_shapes.py`.
