# Bug 350: an upgrade between unreleased builds ended the tokens that a restore had kept

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

A cluster that commit aca1785 had restored kept its ingest tokens. Under the fix of bug 127 they got 401.

## Cause

That fix applies a restore's stored marks to ingest tokens too.

## Fix

None is needed. No release wrote such marks, and no code is added only for unreleased builds.

## Test

None, since it needs that build.

## Options and wrong guesses

None.

## Cost

None.
