# Bug 246: a write whose answer was lost took effect again, and undid a correction

## Who found it

A model that tested the core with its own record of requests.

## How it showed

`kestrel invoice rates acme --cpc 45.00` took effect, and a proxy lost its answer. Another operator saw the price, and set 0.45.
The first command then wrote 45.00 again, and both exited with 0. A drain undid an undrain in the same way.

## Cause

The fix of bug 33 took every 412 to mean that nothing of this call had been written, and went on with the new version. After a
lost answer, that version can be the call's own, with a correction on top.

## Fix

The transport notes whether a copy may have landed: it was broken off, moved to another gateway, or got 503. If a 412 follows, it
asks once more with `If-Version: =`. The handler then succeeds only if what the request asks for holds, and otherwise answers 409.
Rates, settings, pause, resume, cancel, drain and undrain can tell. Any other write gets the 409, so a new order is not made twice
either. `cluster set` had its own form of this, which is gone.

## Test

`tests/gateway/test_lost_answers.py` loses an answer in both ways for each kind of write, with and without a correction.

## Options and wrong guesses

Failing at every such 412 is simpler, but a lost answer with no second writer is the common case, and 0.3.0's client got through
it. An id for each request, stored with what it wrote, would tell exactly whether the first copy landed, but needs a history of
ids in five stored formats. Checking in each command would leave `Client.call` and `set_rates` as they were.

"The same request writes no entry" was the wrong test for rates: an undated one that is repeated in the next minute begins a
minute later. The prices are compared instead.

## Cost

One more request after a lost answer. If the first copy never landed and someone changed the same thing, or issued that advertiser
an invoice, the call fails where it could have gone on.
