# Bug 240: a definition that read `text("type")` passed its trial, and crashed every node

## Who found it

The model that tested plugins.

## How it showed

The first click ended the nodes again and again, and 0 of 8 events of other advertisers were saved.

## Cause

The trial built its events from Arrow, whose `text` serves every column. Counting built them from rows, whose `text` lacks `type`.

## Fix

A plugin gets its events through `for_plugin`, in the trial and in counting: the same fields, arrays of its own, no `ipv4`, and one type in a batch.

## Test

`tests/counting/test_plugin_inputs.py`. The script of the tester held in one run of one.

## Options and wrong guesses

A plugin that fails only on some other subset of a batch that passed can still raise in counting. `position` also differs in the trial. Neither was tried.

## Cost

A mixed batch takes two calls, and `block_ips` reads addresses as text under a plugin. Neither was measured.
