# Bug 300: bug 117 still showed, and its test had been deleted

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

The deleted test failed 5 of 12 runs on a busy machine, with up to 11 of 40 light requests unsaved after 3 s. Without the backlog
it passed.

## Cause

Not traced. Each probe connects anew, so it may be bug 111's ignored connections.

## Fix

The test was put back, and [bug 117](bug-117-backlog-delays-live-senders.md) has since been fixed.

## Test

`tests/known_bugs/test_117_backlog_delays_live_senders.py`.

## Options and wrong guesses

The fixer took the test's limit for a property of the machine, after three good runs on idle cores.

## Cost

None.
