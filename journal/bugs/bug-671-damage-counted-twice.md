# Bug 671: one damaged copy could be counted twice

**Status:** fixed. A model that wrote none of the code saw `test_the_scrub_reads_a_file_of_any_size_to_its_end` fail once, with 2 damaged copies in place of 1.

## Cause

A report was remembered by the file's modification time, as read before the check. If the damage was written during the check, the next check
read another time, and logged and counted the same copy again. Only `files_damaged_total` and the log were wrong. The copy was repaired.

That order of events was found by reading. Forcing it gives the same symptom.

## Fix

A report is remembered by the times before and after its check. It costs one more `stat` for each damaged copy.

Counting only copies that are set aside would be simpler. But one that changed during its check is not set aside, and might be replaced without any report.

## Test

`test_damage_that_is_written_during_a_check_counts_once` in `tests/storage/test_files.py`.
