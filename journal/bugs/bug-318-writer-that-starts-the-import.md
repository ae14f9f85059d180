# Bug 318: a cut last row counted if the log's writer had started the import

## Who found it

A model that tested the clients and connectors.

## How it showed

A program kept its CSV log open in mid-line, and ran `kestrel import` on it. The row counted for the campaign "spr".

## Cause

The fix of bug 274 left the command's ancestors out of its look for writers, as if they had finished.

## Fix

They count like any other program.

## Test

`test_it_waits_for_a_writer_that_has_started_it` in `tests/loading/test_growing_file.py`.

## Options and wrong guesses

A flushed buffer looks the same whether or not more is to come.

## Cost

A program that imports a table without a last line end must close it first.
