# Bug 169: a lost object's copy was ignored on a node without a replica

## Who found it

A model that tested operations.

## How it showed

On four nodes, the copy was put into `files/` on the node that had no replica. The file was still lost 150 s later, and
`accept-loss` was granted.

## Cause

Mending an object asked only the replicas for the file.

## Fix

Every node asks the leader about its unassigned files every ten seconds. The leader now remembers who asked about a lost object,
and has them upload it too.

## Test

`tests/bucket/test_put_back_anywhere.py`.

## Options and wrong guesses

Asking every node for every lost object would cost thousands of calls a round in a large cluster.

## Cost

None.
