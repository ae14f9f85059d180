# Bug 281: one misdated event overruled etcd's clock and all senders

## Who found it

A model that tested the fixes of buckets, backups and clocks.

## How it showed

All nodes restarted three hours ahead, and the cluster waited. One event dated eight hours ahead made its partition follow the leap.

## Cause

Any event from ten minutes before the nodes' time onwards counted as one of the present.

## Fix

Times more than ten minutes beyond the nodes' clocks are ignored. An event that is wrong by just as much as those clocks still ends the
wait, since it is what a sound sender shows after real downtime. That belongs to bug 25.

## Test

`test_an_event_from_beyond_the_wrong_clocks_overrules_nothing` in `tests/log/test_logtime.py`.

## Options and wrong guesses

Letting etcd outweigh senders would refuse live events whenever its clocks are the wrong ones.

## Cost

None.
