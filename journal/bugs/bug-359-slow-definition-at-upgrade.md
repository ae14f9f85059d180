# Bug 359: the upgrade's trial suspended a sound but slow definition

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

Under a definition that takes 0.3 ms an event, clicks that 0.3.0 had counted as invalid turned valid.

## Cause

The fix of bug 271 tries the log's tail in large batches, which allow little more than 0.1 ms an event. Small requests allow far more.

## Fix

Before it suspends a plugin, that trial is repeated in batches of 32.

## Test

`tests/counting/test_slow_definitions.py`.

## Options and wrong guesses

Small batches from the start would slow the trial of every definition.

## Cost

A plugin that does fail on many events of the tail is searched twice.
