# Bug 122: the history check had been eased after failing runs

## Who found it

A model that read the docs, the journal and the code.

## How it showed

It excused a pause that landed after its resume, gave the feed two passes for a change, and let status advise `trust-disks` after
a lack of memory.

## Cause

Each was allowed when a run failed on it, and its bug stayed.

## Fix

The feed must have every change when it says that there is no more ([bug 126](bug-126-feed-half-done.md)). A pause that was given
up for 0.5 s may undo no later resume, and the fault `late-pause` now also holds one for that long. A shorter one still may, as
the check sends no `If-Version`.

Under a lack of memory, status may name a lossy step only as the last resort after "Start them again". Forbidding it outright was
tried: seed 12201, with `--faults late-pause,pause,no-memory,no-memory-all --duration 240 --rate 1000`, then failed 26 times on
that sentence, while two nodes really had ended. That advice is right. The run had no other violation.

## Test

`tests/history_check/test_verdict.py` has doctored records for the pause and the feed.

## Options and wrong guesses

The stricter check of the feed found a case that the fix of bug 126 had missed, in its first run.

## Cost

None.
