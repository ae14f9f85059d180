# Bug 353: a gateway that started with a wrong clock still went by it

## Who found it

A model that tested the fixes of clocks, reads and retention.

## How it showed

Reads with a valid token got 401 for 0.1 s after each restart. With another node down, all requests did.

## Cause

Serving processes heard the first bounds only with their next briefing. And one peer gives no bounds, since either clock may be
the wrong one.

## Fix

They are briefed before the gateway listens.

**Open** for a gateway that has not heard two other machines since it started. One fix is left to try: 503 for a token about which
its own clock and a lone peer's disagree.

## Test

`tests/gateway/test_expiry_by_peers.py`. `tests/known_bugs/test_353_fast_clock_at_start.py` shows what is left.

## Options and wrong guesses

Refusing every token with an expiry until there are bounds would stop them whenever a node restarts beside one that is down.

## Cost

None.
