# A restore takes the later orders, and waits for confirmation (bugs 950, 951 and 1007)

## The problem

A backup is hours old, and an operator has blocked a click farm, cut a price and issued an invoice since. The restored cluster knew none of
that, and said nothing. The finder's script got an invoice of 100.00 under the id of one that had been sent for 5.00. Bugs 950 (types) and
951 (sums) are the same fault, and revoked tokens came back in the same way. Only a list in the runbook stood against all this.

There are three separate needs, and each has one mechanism.

## 1. No id names two totals

| Option | Why not, or why |
|---|---|
| Remember issued ids in the metadata store | A restore without the old etcd has no such memory. |
| Put the position of the last loss into the id | It covers `trust-disks` and restores, but not a rollback that nobody notices. And an invoice that is issued again unchanged would get a new id, so the operator would have to withdraw every one. |
| **End the id in a digest of what the invoice bills** | Chosen. It needs no memory and no detection. The same amounts give the same id again, and others can't. |

The id's beginning is the old id, so a period's invoice is still found by one range of keys, and old invoices need no migration. The digest has 64 bits.
The cost is that an id can no longer be worked out from its period. Three places did that, and now look it up. Nodes of 0.6.0 do it too, so
the digest begins at level 7.

## 2. What can be found is applied

**Epochs and settings** are copied as documents. No new replay logic was needed: a restored leader is in the position of one that was down
while the orders were given. It puts the newest in force, and recounts each earlier one from its `open_from`. `finished_events` must be
cleared, or the epoch reads `active` before it is. One check gave four minutes of live traffic two live blocks, an edit with a replay, a
removal and a staged replay. After the restore, every minute had the old cluster's counts and epoch.

**The journal** in the bucket could have been written in three ways:

| Option | Why not, or why |
|---|---|
| By each request, before it answers | An outage would delay revocations and blocks. It would also need a hook in each of the endpoints that write. |
| By copying log records | They are deleted once archived, so an outage would leave gaps, or hold the log back. |
| **By comparing state,** in a leader's duty | Chosen. Whatever the store or the books hold and the bucket lacks is uploaded, so takeovers, outages and upgrades need no code. |

The price is that an order is in the journal a moment after its answer, and not before. One object with all of an advertiser's books would
be simpler, but would upload every invoice again with each new price. So entries are stored by digest, beside a list of them.
A new kind of entry, such as a credit, is one more prefix in `billing/decisions.py`.

Three things were not obvious:

- Long block lists are files of the partitions, and not in etcd. The journal has them, and they must reach a partition before their order does,
  or the leader passes over that epoch's minutes. Without a bucket they are gone, and the restore names the epochs.
- An invoice says up to where its minutes had expired. In an older backup they haven't, so the next invoice would have counted that period
  as empty, and credited all of it. The restore sets that field anew.
- An invoice pins a log position. Events that are sent again get other positions, so such an invoice can't be verified. It gets 410,
  and not a list of false differences.

The same code gives a partition its rates and invoices back after `trust-disks`. The first attempt asked whether the cluster owns the bucket
before reading. With all three disks replaced it looks like a copy, so nothing came back. Only writing asks now.

One run at some size, against moto on a shared machine at a load of about 45 on 32 cores: after the backup, a partition was spread, 600 advertisers
got rates (one with 30,000 campaigns) and an invoice in 15 s, and 40 epochs followed. The journal had all 1,849 objects within 20 s more. The restore took
24 s, with the first partition's leader killed while it booked them, and confirming took 3 s. All 600 invoices read as they were issued.

## 3. What can't be known is declared

No program can tell a complete journal from one that lacks its last second, or senders that have caught up from silent ones. So every restore
waits for `kestrel cluster confirm`, also with a bucket. Until then the cluster does nothing that can't be undone.

- The journal of bug 950 rejected refusing unknown types, since one misspelt event holds up its sender. That is still so, but now only until
  a named command, and the other choice deletes events.
- A token from the secret may have been revoked too. Telling old from new by its time would depend on clocks, as `--end-tokens` once did.
  So a token counts as new if it names this cluster, or ran the restore.
- Old tokens get 503 and not 401, so that readers try again, and nobody replaces a token that will work.
- Confirming waits for the copied epochs. Otherwise the first invoice would still count under the backup's rules.

A loss that a sender reports needs the same hold for one partition. Both are in the metadata store, since a hold in a log would vanish when that log
goes back, and one command ends both.

## What failed

A restore that found no later epoch made an empty commit, which SQLite refuses, and the command retried for five minutes.

## Not built

- An invoice doesn't wait for the bucket. If one is lost, issuing it again is safe by its id.
- Orders of an earlier restore from the same backup are not read: a drill's would pass into production.
- The backup doesn't say where the journal is. The new cluster looks under its own `--archive`, so leaving that out is how to restore while the bucket is down.
