# Bug 333: reads with a cursor hung while only the bulk connection was dead

## Who found it

A model that tested the core.

## How it showed

After a firewall forgot its connections, such reads hung for 10 s. If only large packets vanished, they hung for 120 s. Two other
replicas were current.

## Cause

The read went by the bulk connection, and the check of the leader by the small one, which worked.

## Fix

A read with a cursor checks the leader by the connection that the read took. The check that decides on 503 for reads without a
cursor stays on the small one.

## Test

`tests/serving/test_without_quorum.py`. On three busy cores the tester's script had its first answer after 1.4 s, and after 2.3 s with
large packets lost, which is still over the promised second (bug 113).

## Options and wrong guesses

Checking only by the bulk connection would turn a long transfer into 503s. A read without a cursor still waits for the leader:
that promises no time while there is a quorum.

## Cost

While the bulk connection is backed up by over 0.4 s, such a read gets a stale answer and no longer a late one.
