# Bug 970: a copy that was deleted during a check was reported as damaged

## Who found it

A model that wrote none of the code, by reading. It was looking for the cause of a report of damage after a power cut.

## How it showed

Only in a test. The node logged `the copy of ... is damaged`, counted it, and began a scrub at full speed. No data was at risk.

## Cause

A check takes the file's stamp and then reads it. A file that had gone by then was "not intact", and had a stamp.

## Fix

`Holdings.set_aside` already looked at the file again. If it has gone, it is now only missing, and is fetched if it must be held.

## Test

`test_a_copy_that_is_deleted_during_a_check_is_fetched_and_not_called_damaged` in `tests/storage/test_files.py`.

## Wrong guesses

This race hardly explains the two reports that led to it. Both came 4 s after a start, and the collector deletes nothing for a minute.
Those copies were probably damaged indeed: the fault test puts back an old disk with `cp -a` and no sync, and its host keeps dirty
pages for 600 s. Both power cuts came two minutes after such a fault. Those disks were not kept, so it was tried again.
The report returned with old disks: the files were empty, and present before and after the check. Nine power cuts of all nodes
without an old disk gave none.

## Cost

None.
