# Bug 79: export -o /dev/stdout erases the file behind it

## Who found it

A model that tried cases from other systems' bug reports.

## How it showed

`export -o /dev/stdout >> FILE` replaced the file, and failed on a pipe.

## Cause

The name was resolved to its target, so as to write a draft beside it and rename that.

## Fix

A name that leads through `/proc/self/fd` is written through that descriptor. `--rejects` had the same flaw, and uses the same
function.

## Test

`tests/cli/test_export_epochs.py::test_standard_output_by_name_is_written_where_it_stands`, which failed before.

## Options and wrong guesses

Comparing the target with standard output would miss `/dev/fd/3`, and would take `-o FILE > FILE` for it.

## Cost

None.
