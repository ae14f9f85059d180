# The slow path is the archiver

## The problem

The first plan had three readers of the raw log: the slow path at each closing, an archiver of sealed segments,
and recovery, which refolds `lateness` + `ahead` + `dedup-window` of tail. Arithmetic at full load (about 200 bytes a row,
80 MB/s) showed what that costs:

- 17 minutes of raw log is about 80 GB on each replica, all of which a new replica must copy.
- One minute's records lie scattered over 13 minutes of log, so closing by rereading reads everything 13 times.

## Options, compared by that arithmetic

| Option | Log kept | Reads of each record | Catch |
|---|---|---|---|
| Reread at each closing | 17 min | 13 | The reads |
| Roll, and spill rows to a file for each minute; archive at closing | 17 min | 2, and one more write | Every partition writes a minute of Parquet at the same instant, and exactness waits for it |
| Roll, and archive each stretch of log as it is read | Under 1 min | 1 | Recovery must read Parquet; files need compacting by event time |

I built the third. One *step* archives a range of positions, counts its late records, and closes whatever closes at its
end. One record publishes all of that.

## What fell out

- A receipt is a position: saved means `archived >= position`. There is no list of pending ranges to checkpoint.
- A step never crosses a closing, so "late" is one constant for all its records, and `through` is the closing's position
  by construction.
- No later record changes an earlier verdict, so counts are additive over ranges of positions. An amendment is a delta,
  and a replay catches up by counting only the positions archived since its last round. The design's "recount what was
  amended since staging" needs no bookkeeping.
- The archive holds the duplicate verdict, so a rule change reads no ids.

In the baseline run, closed to exact took 0.9 s at p99, against a target of 30 s.

## Costs

A fast path that is rebuilt takes its verdicts from the slow path's files, so after a restart the two are not
independent for those minutes. `kestrel audit` stays independent: it deduplicates afresh.

A replica that was neither leader nor standby needs seconds to warm up at full load, so a second failure right after a
first costs more than the first.

## A mistake caught in review

I first staged every minute up to the end of time. After activation, minutes from `governs` on are also counted by
closing under the same epoch, so they would have been counted twice. Tasks now stop at `governs`.
