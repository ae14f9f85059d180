# Bug 247: an accepted loss gave up events that an offered disk held

## Who found it

A model that tested the operator's tools.

## How it showed

etcd and one disk were lost, and a second replica had been behind. After `--recover-metadata --accept-loss` the machine with the whole
log came up 2 s after the others. About half of 2,400 saved events were gone, and status was empty.

## Cause

The acceptance became a plain order to trust the disks, which a candidate obeyed after 1 s with any log that wasn't empty.
`trust-disks` gave the same order.

## Fix

The order names the replicas that were left: those whose disks were offered with a log, or for `trust-disks`, those that run and have
one. A takeover under it waits for their answers, and status says so. If one of them is lost too, another `trust-disks` leaves it out.

## Test

`tests/simulator/test_awaited_disks.py` and `tests/node/test_awaited_replicas.py`.

## Options and wrong guesses

A longer wait than 1 s would only move the race, since a node first reads its whole log.

## Cost

A field in each plan. A partition stays down while a replica that was left doesn't answer, until the order is repeated.
