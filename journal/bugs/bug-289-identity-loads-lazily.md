# Bug 289: an identity that loaded its data on first need was suspended

## Who found it

A model that tested the fixes of epochs and plugins.

## How it showed

Saving stalled for 22 to 42 s, and duplicates counted. 0.3.0 ran that plugin.

## Cause

The fix of bug 27 tried identities with the short allowance that bug 242 was about.

## Fix

That of [bug 242](bug-242-clicker-loads-lazily.md).

## Test

`tests/counting/test_plugin_inputs.py`.

## Options and wrong guesses

None.

## Cost

That of bug 242.

## Since 0.5.0

A call on real events gets no extra time for loading. A plugin loads in its `open` hook: see [Opening plugins](../opening-plugins.md).
