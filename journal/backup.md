# Backup and restore

## Files that compaction takes away

**Problem.** A backup can take hours, and a retired file is deleted after about 70 s.

| Option | Verdict |
|---|---|
| Pin the backup's files in the timeline | A killed command would fill the disks, so pins need leases, and a record. Not built. |
| Hold compaction back | Small files pile up and slow reads for as long as the backup runs. Not built. |
| Keep no state, and take a newer timeline when a file is gone | Chosen. Files never change, so a further round copies only what is new. It ends if copying is faster than the partition writes, which an incremental backup needs anyway. |

## No log in the backup

Copying the log's tail would spare a wait of up to 30 s, but would make the log's row format part of the backup's, and
the folder would be incomplete for the open audit. Waiting only for `archived` to pass the starting position would hold an
idle partition until its next closing, since only ticks lie between. A partition with no unarchived events is taken at once.

## Closing the cluster

A flag in each timeline can't be set on all partitions at once, and would need one more record to undo it when another
partition turns out to hold events. One document in the metadata store closes them all. The cluster is checked before it
is written, so that a restore aimed at production never interrupts it, and again afterwards by leaders that have read it.

Refusing at the gateway alone was not enough: a connection that repeats its head skips routing. A test sent one event
that way after the restore had begun. Leaders refuse too, and replicas refuse the polls of open streams.

The epochs' orders are written last. Written first, they would be begun and finished on the empty timelines, and a
gateway could record an epoch as active that the restored partitions have yet to switch to.
