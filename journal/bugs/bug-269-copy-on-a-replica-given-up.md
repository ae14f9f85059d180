# Bug 269: `accept-loss` gave up an archive that had been put back on a replica

## Who found it

A model that tested the operator's tools.

## How it showed

An archive of history nodes was lost, and a copy was put on a replica, as the manual says. It was taken up only after 66 s. At 30 s
`accept-loss` was granted, and the copy was then deleted.

## Cause

The leader asked only its own disk and the holders, or for an object the bucket.

## Fix

Before it accepts a loss it also asks every running replica, and each node that has asked whether it needs that file
(`Files.search`). A copy on any other node is thus known within ten seconds.

## Test

`test_a_loss_is_refused_from_the_moment_when_a_follower_has_a_copy` in `tests/bucket/test_put_back_anywhere.py`.

## Options and wrong guesses

Asking the replicas in every failed fetch would take the copy up sooner, but a stalled replica would then delay steps.

## Cost

None.
