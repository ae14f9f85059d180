# Bug 194: ids that were joined from a W3C agent changed

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

With `--map 'id=time+c-ip+cs(User-Agent)'`, a log that 0.3.0 had imported counted again: 200 from 100 rows.

## Cause

The fix of bug 53 decoded the whole column before any field read it. It had thought only of made ids.

## Fix

Only the fields `publisher` and `user_agent` are decoded.

## Test

`test_an_id_that_is_joined_from_the_agent_has_it_as_written` in `tests/loading/test_w3c_encoding.py`.

## Options and wrong guesses

None.

## Cost

None.
