# Bug 193: an order with a recent replay_from misses a closing window

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

The order came 30 ms before a closing, with `replay_from` at the present minute. The oldest open window stayed exact under the old
rules, and the next got the new ones.

## Cause

The rest of bug 54: `with_open_minutes` in `epochs/progress.py` skips orders that replay.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_193_closing_with_replay_from.py`, expected to fail. It checks only what the order records.

## Options and wrong guesses

Left to try: begin such a replay at the oldest open window. Those windows get the new rules in any case.

## Cost

None.
