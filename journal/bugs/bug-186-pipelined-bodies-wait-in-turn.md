# Bug 186: pipelined requests each waited for a leader in turn

## Who found it

A model that tested the fixes of serving and of the gateway.

## How it showed

With no leader, four compressed bodies and a small one on one connection were answered after 2.5, 5.0, 7.6, 10.1 and 12.6 s.

## Cause

The fix of [bug 60](bug-060-requests-out-of-order.md) holds a connection's requests behind a large body. Each began its own 2.5 s
once it was freed.

## Fix

The time that a request was held counts towards its deadline, for partitions that have not answered since a batch ran into one.

## Test

`test_requests_behind_a_large_body_wait_for_a_leader_only_once` in `tests/gateway/test_order.py`, which failed before.

## Options and wrong guesses

Counting that time for every partition would leave a request no time on a healthy one, and it would come back unconfirmed.

My first fix counted only the time in the gateway's own queue, and the script still showed 5.2 s: the last requests had lain
unread in the kernel. The socket knows since when. Through a TLS relay it doesn't, and such a request waits once more.

## Cost

Other senders' events that share a turn and an overdue partition with a freed request are refused as early as it is.
