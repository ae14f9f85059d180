# A verifying backup never ended while block lists kept arriving

**Found by** a model that tested the operator's tools. Making every backup verify had just made it everybody's bug.

**Cause.** A run passes over the partitions again when a new order names a file, and each pass reread every file.

**Fix.** A run remembers what it has verified or copied, so a further pass costs only the new files.

**Test.** `test_a_run_that_passes_over_a_partition_again_rereads_no_file` in `tests/backup/test_long_histories.py`.
