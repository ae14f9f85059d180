# Bug 93: a note for admins was shown to analysts

## Who found it

A model that tested the web pages.

## How it showed

The form says "For admins only", and `GET /v1/epochs` gave the note to analysts.

## Cause

Only the authors were withheld from them.

## Fix

The note is added with the authors. Others get an empty one, so the field keeps its type.

## Test

`tests/dashboard/test_nothing_denied.py`. It was expected to fail before.

## Options and wrong guesses

Leaving the field out would break analysts' programs.

## Cost

An analyst can't read a note that they wrote.
