# Bug 193: an order with a recent replay_from missed a closing window

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

The order came 30 ms before a closing, with `replay_from` at the present minute. The oldest open window stayed exact under the old
rules, and the next got the new ones.

## Cause

The rest of bug 54: `with_open_minutes` in `epochs/progress.py` skipped orders that replay.

## Fix

An order notes the open windows unless its replay begins at or before them, and gets the same recount as any other. It is `active`
only after that.

## Test

`tests/simulator/test_activation.py`: the case "its own replay", and what an order notes.

## Options and wrong guesses

Beginning the replay at the oldest open window is simpler, but a staged order has begun its replay long before that window is
known.

## Cost

Each activation of a replay asks every leader one question more.
