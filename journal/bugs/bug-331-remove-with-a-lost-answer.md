# Bug 331: `cluster remove` failed although it had taken effect

## Who found it

A model that tested operators' writes, as a lead. The model that fixed it reproduced it.

## How it showed

With the answer to a removal lost, the command said that there is no such node, exited with 1, and left the other names alone.
Running it again failed too, for the name that was gone.

## Cause

The client repeats the request, and the repetition got 404.

## Fix

The command checks every name first, so a later 404 means that the node has been removed. The endpoint also succeeds if the record is
gone once its own delete has failed.

## Test

`tests/control/test_removing.py`.

## Options and wrong guesses

A name that is unknown from the start stays an error, since it is most likely mistyped.

## Cost

None.
