# Bug 328: a gateway went by its wrong clock after a restart, or without a peer

## Who found it

A model that tested the core.

## How it showed

With one clock two hours fast, a valid token got 401 for the first 0.2 s after a restart, and from 10 s into a cut. Two hours
slow, an expired token saved events while another node was stopped.

## Cause

The fix of bug 267 forgot a peer after 10 s, and had no bounds before the first answers.

## Fix

The last two peers are never forgotten. Their bounds are relative to uptime, so they stay true. A gateway listens only once it has
bounds, or has waited 2 s for them.

## Test

`tests/gateway/test_expiry_by_peers.py`.

## Options and wrong guesses

Answering 503 until there are bounds would stop every expiring token while two machines can't be reached, and for good on two
machines. So a gateway that starts with a wrong clock while it reaches fewer than two peers still goes by that clock. That is bug 353.

## Cost

A gateway starts a few tenths of a second later, or 2 s if its peers are down.
