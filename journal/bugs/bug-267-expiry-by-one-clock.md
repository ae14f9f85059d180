# Bug 267: tokens expired by one gateway's clock

## Who found it

A model that tested the core, with libfaketime on one node.

## How it showed

With that node two hours slow, an expired token saved events there. Two hours fast, it refused a valid one, and issued tokens that
outlived their term everywhere.

## Cause

Checking and issuing read the machine's own clock, though one wrong clock is among the faults that Kestrel promises to bear.

## Fix

The answers to the pings that nodes exchange anyway carry the time. A gateway keeps the earliest and the latest of its peers'
clocks, relative to its own uptime, and holds its own between them (`control/peer_clocks.py`). Its serving processes are told
those bounds.

## Test

`tests/gateway/test_expiry_by_peers.py`.

## Options and wrong guesses

Log time is the cluster's own judgement, but it stands still without a quorum, and tokens must expire then too. An offset that is
worked out each tick would be wrong from a jump until the next, which is long enough to end every stream; bounds on uptime hold
through the jump.

A gateway that has heard from fewer than two other machines in ten seconds has only its own clock.

## Cost

Nine bytes in each answer to a ping.
