# Bug 383: rejections didn't name senders whose tokens had ended

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

Two senders at one address, with revoked tokens, shared one nameless row. An import also hid the alarm for rejections.

## Cause

A sample got its token's id only if the token was valid. The alarm needed 1% of all events, and an import adds millions.

## Fix

A revoked or expired token still has a right signature, so its id is recorded. The alarm shows from 10 rejected events on,
and their share only chooses between amber and red.

## Test

`test_senders_with_ended_tokens_are_named_and_an_import_hides_no_alarm` in `tests/dashboard/test_network.py`.

## Options and wrong guesses

A share for each sender would be more exact, but needs a counter for each sender on the path of every request.

## Cost

A token whose secret was retired can't be verified, so it stays nameless. The Prometheus alert `KestrelRejectingEvents` still
compares with all events.
