# Bug 1660: `/healthz` failed for a moment after a spread partition's closings

## How it showed

On six idle nodes with one partition on two stripes, two nodes answered 503 once each, 13 and 15 s after a minute's end: "this node lacks 1 of its files". A restart that waits for health would stop at random.

## Cause

A stripe publishes its blocks with copies on its own three replicas, and they then move to the home's. The home's replicas counted each as owed until it had come, although no copy was missing.

## Fix

A block that has all its copies on running nodes is not owed in its first minute, unless a replica has joined since it was published. The first fix lacked that exception, and failed a test of new replicas.

## Tests

`tests/storage/test_files.py` holds such a move up. The run above, repeated once with five times as many looks, showed no missing file. It had two answers of "still rejoining", 21 and 23 s after the start, on a machine with a load of 50.
Those were not traced.
