# Bug 121: limits that still hold were cut from the manual

## Who found it

A model that read the docs, the journal and the code.

## How it showed

The manual no longer said that a sender's memory queue is lost at a crash, that a cut-off node accepts a retired secret, that
audits can't catch a plugin's bug, or that a resend must keep its `time`.

## Cause

The sentences went when the manual was shortened.

## Fix

Each stands again, on the page of its subject.

## Test

`tests/docs/test_statements.py`, which failed before.

## Options and wrong guesses

None.

## Cost

None.
