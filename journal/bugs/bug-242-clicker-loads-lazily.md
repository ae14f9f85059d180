# Bug 242: a `clicker` that loaded its data was suspended if the first batch had no click

## Who found it

The model that tested plugins.

## How it showed

100 clicks waited 24 to 34 s, and the definition was suspended or the leader changed.

## Cause

Only the first batch got 8 s. Code that it did not reach loaded again in each new child, which had 0.25 s.

## Fix

A call of a definition or identity that takes too long gets 8 s. If it passes, the worker makes it too, and its children inherit the data.

## Test

`tests/counting/test_plugin_inputs.py`. In one run of the script, the clicks took 6 s.

## Options and wrong guesses

Giving 8 s to every failed call would outlast the 30 s of a trial. So it stops for up to a minute once 8 s were wasted. A first load in that time still counts as a hang.

## Cost

An event that really hangs holds back the others for 8 s more, about once a minute in each worker.

## Since 0.5.0

A call on real events gets no extra time for loading. A plugin loads in its `open` hook: see [Opening plugins](../opening-plugins.md).
