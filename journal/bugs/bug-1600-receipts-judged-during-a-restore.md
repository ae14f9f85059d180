# Bug 1600: a serving process judged receipts during a restore

## Who found it

A model that wrote none of the code, by comparing what a node and its serving process check before they answer. No release had it.

## How it showed

A client polled a cluster that was waiting for its restore, and then asked for a receipt on the same connection. It got 409, "send the events again", although the backup held those events.
On any other connection it got 503. A client takes 409 as final, so it would have reported saved events as lost.

## Cause

Serving processes had [begun to answer receipts](../cheaper-readers.md). The guard that closes the API during a restore was installed only in the node.
Polls had never needed it there, since their leader refuses them.

## Fix

A serving process refuses receipts too. It learns that the cluster is open in the same message as the ids of the cluster's ancestors, so it can't know one without the other.

## Test

`tests/backup/test_round_trip.py::test_a_serving_process_judges_no_receipt_until_the_restore_has_ended`.
