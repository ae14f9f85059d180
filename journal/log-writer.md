# What a sync of the log costs

**Problem.** Turns of 50 ms make a node sync about 30 times a second instead of 7, so the fixed cost of a sync now
matters more than its bytes. The ledger gives the writer 250 ns an event, against a floor of 95.

All figures are from one virtual machine (EPYC family 26, ext4 without a journal, virtio) that other work shared, so
variants always ran in turns or side by side. On ext4 with a journal, appending should be dearer; that was not measured.

## The system calls alone

`experiments/log_writes.py`: CPU in µs for one durable write after a sleep, mean of 150.

| Way | 4 KB | 200 KB |
|---|---|---|
| Append, `fdatasync`, the mark and `fstat`, as in 0.2.0 | 344 | 481 |
| Append and `fdatasync` | 297 | 496 |
| Append with `O_DSYNC` | 296 | 414 |
| `O_DSYNC` after `fallocate` | 233 | 341 |
| `O_DSYNC` over old bytes; over old bytes that are cached | 222; 199 | 325; 233 |
| `O_DIRECT`: append; after `fallocate`; over old bytes | 280; 215; 187 | 285; 222; 194 |

So the floor is near 200 µs a sync, whatever its size: two requests to the device, with a sleep and a wake-up each.
Six nodes at 30 syncs a second spend 90 ns an event on that alone. `O_DIRECT` was not built, because takeovers and
catching up read the log on the event loop, and would then wait for the disk. [It was built later](direct-log.md), for busy logs.

## On real clusters

Three nodes at 140,000 events/s, with the variants running at the same time. CPU of the writer's thread for one sync:

| Change | Before | After | Kept |
|---|---|---|---|
| Preallocate each file after the first, and look for a deleted file ten times a second instead of at each sync; 8 syncs a second | 844 µs | 660 µs | Yes |
| Recycle obsolete files, so that writes go over cached bytes; 33 syncs a second | 697 µs | 546 µs | No |
| `O_DSYNC` and no mark; 8 syncs a second | 660 µs | 624 µs | No |

**Recycling** saved 1% of the cluster's CPU, and was in for half an hour. The processes' `write_bytes` then rose from
113 to 165 MB for 109 MB of frames. The kernel charges a whole large folio whenever a part of it is dirtied again. A trace of
the block layer showed only 4% over the payload, so on ext4 this is only accounting. But a file system that writes whole
folios would really pay it, and a spare file keeps old events for longer. The commit "Write the log over recycled or preallocated files" has the code.

## Python's lock

The thread needs the lock four times before it can wake the loop: after its queue, the write, the sync and the mark. I
expected that to set the wait on a saturated node. Time from `flush` to `on_synced`, with a switch interval of 0.5 ms:

| | Four | Mark after the signal: three | With `O_DSYNC` too: two |
|---|---|---|---|
| Real clusters on a machine at load 40, mean of 90 s | 5.05 ms | 5.07 ms | 4.95 ms |
| `experiments/log_rounds.py --saturated`, on two cores beside two busy loops, mean of six | 11.8 ms | 11.9 ms | 11.5 ms |

Neither was kept. The wait is for a core and for the loop's own turn. `O_DSYNC` would also make a failed write, which
can be retried, look like a failed sync, which must not be.

One effect is real, but only in the experiment. A thread that waits for the lock is woken at each of the loop's system
calls, and loses the race if the call is short: 45 context switches a round instead of 7. Real nodes had 6 to 9.

## Timers

| Change | Before | After |
|---|---|---|
| `kestrel up` sleeps until a signal or for 0.25 s, instead of polling 20 times a second | 6.0 ms of CPU a second | 2.2 |
| Reading the newest entry skips the search | 1.8 µs | 0.3 |
| Free space is checked when it could have run low, at least every 2 s, instead of four times a second | Not timed alone | |

Not built: waking a leader's duties by events. Their 30 idle turns a second for each partition were 0.4% of the CPU at a
quarter of the standard load, and already share their wake-ups.
