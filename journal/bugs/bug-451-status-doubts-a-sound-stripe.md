# Bug 451: in a flood, status offered `trust-disks` for a sound stripe

In a flood of connections on a starved machine, no node had restarted and no disk was harmed. One status said that too few replicas could vouch for a stripe, and advised
putting a disk back, or else accepting a loss. The stripe recovered by itself. Seed 209 of [the history check](../outside-check-of-half-working-machines.md) showed it once.

## Cause

It has nothing to do with stripes. A takeover that waited for replies to its fence reported "too few copies", whether the replies were insufficient or had not yet come. A flooded replica is slow to reply.

## Fix

The report names the replicas that have not answered. While one of those is up, status says to wait for it. A longer wait before the advice was the other option, but it would only have moved the limit.
`tests/simulator/fleet/test_advice.py` withholds the replies of a running replica.
