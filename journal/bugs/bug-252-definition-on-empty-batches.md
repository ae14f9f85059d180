# Bug 252: a definition was called on empty batches, which its trial never was

## Who found it

The model that tested plugins.

## How it showed

A mask built from an empty list raised. The slow path failed, and audits gave 500.

## Cause

The archive passes empty batches, and counting handed them on.

## Fix

No definition, identity or custom rule is called without events.

## Test

`tests/counting/test_plugin_inputs.py`. The script of the tester was not run again.

## Options and wrong guesses

None.

## Cost

None.
