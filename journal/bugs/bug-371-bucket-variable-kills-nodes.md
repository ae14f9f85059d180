# Bug 371: a slip in an AWS variable killed every node

## Who found it

A model that tried cases from other systems' public bug reports.

## How it showed

With a line end after the key, an endpoint without `http://`, or an empty one, each node started and then died once it led a partition.

## Cause

obstore 0.12 builds a client from any such value, and panics at the first request. A panic arrives as a `BaseException`, so it passed
the handler that keeps a duty's errors from ending its node. A trial of 13 variables and 15 spellings of an endpoint, against a local
server, found more panics: a line end in the session token or region, and quotes, a space or a bad port in the endpoint. An endpoint with
`#` or `?` silently sent requests to the wrong path.

## Fix

Nodes and commands check the variables when they start, and name the wrong one (`storage/bucket_variables.py`). `up`, `machine`,
`backup` and `restore` also build the client, which finds what the library itself refuses. A panic that still happens counts as an outage
of the bucket. A module in `KESTREL_PLUGINS` that calls `sys.exit` on import could end a running node in the same way, and now only
counts as not installed. A pass over the node's other settings found two more: a negative `--expected-nodes` ended the coordinator, and an
etcd address with an impossible port was waited for without end.

## Test

`tests/bucket/test_variables.py` and `tests/node/test_wrong_settings.py`.

## Options and wrong guesses

Amazon's tools take an empty endpoint for none. Here that would send users' records to Amazon because of an unset shell variable, so it is
refused. Stripping line ends would hide a slip that other programs with the same environment still meet.

A node does not build the client at its start, since that reads `AWS_CA_BUNDLE`. If that file went missing, a crashed node could not
return, and live counting would come to depend on the bucket.

## Cost

A cluster that ran with a bucket that it could never use must mend its variables before it starts again.
