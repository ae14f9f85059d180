# Reads in rounds

**Problem.** A stream's message cost 31 µs of a serving process, of which the write was 11. A poll cost 80 µs there and 34 in the
nodes. A range query cost 2.3 ms. Each partition's channel had its own task, timers and time-outs, and all of them followed the
gateways' beat, which no longer exists. Five faults of streams were known.

Unless stated, each figure is one pair of runs side by side on a crowded 32-core EPYC, three nodes each. Only ratios within a pair
mean anything, and gaps under 5% are noise. "Quiet" marks a machine that ran nothing else.

## One clock for all channels

`Rounds` asks every channel for its fetch, and sends each leading node one message. A fetch is given up as soon as the route names
another leader, and its age counts from its own sending. So the repeated fetch after a takeover, two time-outs and a timer for each
call went. With one partition to a node, as in the standard load, batching itself saves no message.

| Change | Without | With |
|---|---|---|
| Rounds, and less bookkeeping for each message; serving's cores at half the standard load | 0.214 | 0.183 |
| An update goes straight to streams that lack nothing | 0.368 | 0.335 |
| A feed holds its transport's `write` | 0.332 | 0.321 |
| All, with the queries' changes below | 0.260 | 0.195 |

The write is now two fifths of the process. The rest is cache misses on a dozen objects and the fetches' own cost. `os.write`
would save perhaps 1.5 µs more. I didn't try it: the loop closes a descriptor before its protocol hears of that, so one
advertiser's message could reach another's new socket.

Between machines, each packet costs about 25 µs more, whoever sends it. There the number of messages matters, and not this code.

## Polls

| Change | Without | With |
|---|---|---|
| Accepted polls are remembered, and need no parser or task; serving's cores at 6,000 a second | 1.67 | 0.41 |
| Their sockets are read in one batch in each tick | 0.75 | 0.42 |

The first version gained nothing over 0.2.0, whose parked pollers did the same: 5,085 polls per CPU-second against 5,024, quiet. I had
tuned the path of one poll, but at 2,000 polls a second in a process, 240 fetches cost more than the polls. Two changes followed.
Rounds come every 50 ms, not 25, which adds 25 ms to the median poll. And I had removed the 3 ms in which a leader gathers fetches,
believing that its turns would do that; an idle leader has no turns, and sent a heartbeat round for each fetch.
With both, quiet, the cluster answered 1.29, 1.33 and 1.49 times as many polls per CPU-second as 0.2.0. Their separate gains were
lost in the noise. Of the 66 µs that a poll now takes in its process, the write is 21.

0.2.0 recognised a poll whose range had moved on without parsing it. That went, with its regular expression: one parse a minute is
under 1% of a dashboard's cost.

### Bytes

An open window's version follows the log, so an answer's text changes although its counts don't. A kept answer is therefore cut at
each such version. The tag covers the parts, and each is compressed once. Versions and the snapshot's fields go between them as
stored blocks. Feeding the compressor zeros in their place lets later windows refer back to earlier ones.
Five open windows of ten campaigns go from 5,028 bytes to 1,108, which is one packet. That takes 57 µs after a change, and then 4.
A 304 has no body.

Keeping the old version instead would have been simpler, and wrong: another gateway may already have shown a higher one.

## Range queries

Wake-ups and cold code dominate: reading the blocks was a ninth of the worker's time. Labels, their text and the keys of remembered
sums were a third, and are the same for every advertiser.

| Change | Without | With |
|---|---|---|
| The worker shares labels and keys among advertisers; its cores at 100 queries a second | 0.121 | 0.104 |
| The leader keeps a roll-up's exact windows, and adds the live ones itself: worker; nodes | 0.131; 1.03 | 0.098; 0.95 |

Those pairs had 2,000 advertisers. With the standard 12,000, fewer queries repeat before the range moves on, and both changes together
took the worker from 0.082 to 0.060. The floor of 0.2 ms is out of reach for a cache: about half of all queries are an
advertiser's first in that minute. Keeping roll-ups at gateways would divide the hits by their number, so I didn't build that.

## Large windows

A stream needs all its changed windows from one position. It asked only for those that it lacked, and each reply dropped the other
minute that had changed meanwhile. A gap now also brings whatever changed.

300 `delta` streams of 20,000 campaigns each worked out the same difference. With one difference for all, others' freshness p99 fell
from 2,181 to 206 ms, quiet.

| For 400,000 campaigns in a minute, 34 MB | Loop held | Now |
|---|---|---|
| The leader renders and encodes it | 120 ms | Refused past 150,000. Unchanged minutes come 8 MiB at a time. |
| A difference, with one campaign changed | 275 ms | 35 ms, in pieces of 16 KiB that are split only if they differ |
| A top of 5; of 10,000 | 3; 18 ms, for each of any number of streams | Charged against the reply's room |
| A large answer's copy | 9 ms, so 180 at its limit | One minute at a time; those that change are copied again |

Differences at the leader would cut its cost sevenfold, by estimate, and lift the limit. They need a snapshot for each reader's position,
and the target was met without.

## Streams that fell silent

On 24 machines, 1,540 streams once fell silent while stores referred their clients elsewhere. An opening stream gets nothing until
its last hour has been read, in a queue that is served in order, and its client gives up after 6 s and joins the back. Referrals moved
streams 25,000 times in a run, and the lobby let in 400 a second. That is my reading of the code; I did not trace a run. Without both,
a run on 24 machines had no broken and no silent stream.
