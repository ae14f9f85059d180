# Tests on real clusters that fail by chance

Two runs of CI were each lost to one test of 2,930. This is the search for others among the 450 tests that start clusters,
etcd, buckets, brokers or browsers. [Those that run in process](chance-failures-in-process.md) have their own entry.

## What provoked failures

Every pass ran on four cores of a busy machine, in a process without a terminal. The disturbances were patches to a
scratch checkout, and are not kept.

| Pass | Workers | Failed |
|---|---|---|
| Nothing added | 5 | 0 of 450 |
| Reports to the coordinator 0.6 s old; watches and background jobs up to 0.6 s late | 6 | 0 of 448 |
| Each test held back, so that a minute turns in its first 9 s (3 s on a shared cluster) | 14 | 0 of 439 |
| Each node's loop blocked for 0.1-0.9 s about every 12 s; the client up to 1.2 s late | 7 | 3 of 448 |
| The same, and every sync held during 1.4 s of each 17 | 8 | 1 of 449 |
| All nodes blocked together for 2.2 s of each 37; stopped early | 8 | 2 of about 350 |
| The bucket's tests on MinIO, with blocked loops, on two cores | 3 | 0 of 52 |
| The nine files with the tightest limits, four times, on two cores | 2 | 1 of 152 |

I expected the lagging status and the turning minute to find the most, since reading had given many suspects of those
kinds. They found nothing, and nor did plain load. Stalls just long enough for a takeover found nearly everything.

## Faults of the product

- **An alarm outlived the leadership.** Two tests never saw a healthy status again. A partition forgets its troubles when
  it stops leading, but a duty three tasks down hears of its cancellation some turns later. After a stall its timer is
  due in just those turns, and it noted "does not lead" in the new table. The table is now replaced again when the duties
  have ended.
- **A copy of a cluster could delete the original's objects.** Found by reading. Each leader reads a signature and then
  writes its own. If both read before either writes, the later writer always finds its own. A minute of watching two real
  clusters did not show it, since their phases barely drift, and for the same reason it would last. A test that orders the
  requests showed it at once. A leader that has seen a rival now also writes between its reads, and the alarm goes by two
  of the last four reads. A conditional write would be exact too, but the archive needs none so far; I did not build it.
- **A node that was cut off in its first second never said so**, since only peers that had answered could be silent. The
  first answers came as little as 0.2 s before the test's fault. I first put a sleep into the test, which hid the gap, and a
  review refused that. A peer that has never answered is now silent after 30 pings; the usual 5 could refuse events while
  connections are still being made.

## Faults of the tests

- The paused reader's 40 rounds take 13 s, and a reader may stall for 15. It now catches up every 10 s.
- The straddling backup had to copy a partition before a switch that follows at once. A pause now holds the switch.
- The benchmark's first read of a large advertiser is cold, and a warm-up of 1 s once left no read to measure.
- Status has no watermark and no alarms for a moment after a takeover, which two tests did not allow for.
- The harness's `pause` returned before the node had stopped, and `kill` while a thread could still hold the locks. Pids
  came round every four minutes here, so a dead node could also seem to run. These come from reading; none was seen to fail.

## Left alone

- With a stall on every node each 12 s, a new node got no replica for a minute. Nodes that keep failing are on probation
  and partitions rest between moves, as designed. I did not trace which of the two held it.
- I expected a serving process to answer one poll after a revocation, if both reach it together. Five tries with the process
  stopped meanwhile all got 401.

## An order that appeared after its client had left

`test_every_request_survives_being_cancelled_at_each_of_its_awaits` failed once on a busy machine, with 409 for "epoch 4 is
replaying". The list of epochs is read afresh from the store, so by the code the order of a request that was cancelled during its
write was stored only after the test had listed and cancelled the others. That is allowed: a request without an answer may take
effect, and the 409 named it. The test now cancels such an order and repeats the same request. It excuses only a 409 that names the
epoch after the last one that it saw.
