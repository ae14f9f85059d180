# Bug 702: a job could miss its stop, and log a traceback

**Status:** fixed. A model that wrote none of the code sent 35 kinds of request through 62 handovers, and again through 51 pauses.
Each run logged one "Exception ignored" with a traceback. Tests that forbid tracebacks would fail on that by chance.

## Cause

A signal stops a job by raising an exception, once. Python drops an exception that is raised in a finalizer or a weak reference's callback, so the job ran on to its end.

The same exception could break off an import, which can leave a module unusable in that worker. That was found by reading.

## Fix

A dropped stop is not logged, and the next signal raises it again. A signal during an import is ignored. The node repeats the signal every 50 ms.

## Test

`tests/node/test_stopped_jobs.py`
