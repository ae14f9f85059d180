# Bug 345: a definition with a pool of threads had all events refused

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

A sound definition that 0.3.0 counted under hung in its trials.

## Cause

As in [bug 344](bug-344-threaded-rule.md), the worker called the plugin, and then forked. Workers that count or replay call it too.

## Fix

That of bug 344. Besides, a worker in which an earlier job's plugin started threads is replaced when it has to fork, and the job runs
again. Binding a definition for its trial no longer calls its custom rules in the worker.

## Test

`tests/node/test_threaded_plugins.py`.

## Options and wrong guesses

The fix of bug 344 alone is not enough: without the replacement of workers, the test fails.

## Cost

Under such a plugin, a trial that needs a new child may restart its worker.
