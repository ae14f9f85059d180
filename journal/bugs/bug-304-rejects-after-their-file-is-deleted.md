# Bug 304: `consume` lost its rejects once their file was deleted

## Who found it

A model that tested the clients and connectors.

## How it showed

An operator deleted the file of rejects, as the manual says. 500 later rejects were committed, and were in no file.

## Cause

The file was opened once, and stayed open after it had lost its name.

## Fix

Before each write, the open file is compared with the one at its path. If they differ, the old one is synced and another is
opened. That also covers a rotation, and `send` of an endless pipe.

## Test

`test_rejects_go_to_a_new_file_once_theirs_is_gone` in `tests/loading/test_kafka_losses.py`.

## Options and wrong guesses

Opening the path for each write would end a named pipe's reader. Rejects that arrive between an operator's reading and
deleting go with the file, so the manual says to move it away first.

## Cost

Two `stat` calls for each write of rejects.
