# Bug 375: with one machine down, a second crash stopped the partition

**Found by** a model that tested availability. The crashed process was back at once on its own disk, but could not prove that the disk was current.

**Fixed.** [A second crash](../second-crash.md) has the design, the options and the measurements.

**Tests.** `test_second_crash.py` in `tests/node`, `tests/simulator` and `tests/upgrade`, and `tests/storage/test_memory.py`.
