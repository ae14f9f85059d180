# Bug 344: one slow call made a rule with a pool of threads hang in every later trial

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

After one call of 0.5 s, sound events passed the rule unjudged.

## Cause

Since the fix of bug 323, a worker repeats a slow call itself, so that its children inherit what the call loads. A fork inherits a pool
but not its threads, and waits for them for ever.

## Fix

A child reports whether a plugin has started threads in it. If so, it is kept, and the worker doesn't repeat the call.

## Test

`tests/node/test_threaded_plugins.py`.

## Options and wrong guesses

Children that start as new programs would need no such care, but each failed call would cost their imports. That was not tried.

## Cost

Each new child of such a plugin loads its data again. Threads that a plugin starts on import are not noticed.
