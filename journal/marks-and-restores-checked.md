# Marks and restores, checked by a model that wrote none of the code (bugs 1380 to 1385)

## What was found

**1380. A queue took its last day to any cluster that it was pointed at.** Test events followed a sender from staging into production's bills, and
`consume` went back as far as its marks reached. Nothing takes such events out again, while events that are not sent stay in the queue.

| Option | Why not, or why |
|---|---|
| Resend only to a cluster that was restored from the marks' own | A backup is restored, that cluster dies too, and the same backup is restored again. The third cluster has never heard of the second. |
| An option of the sender | Someone must set it on 3,000 servers, amid the disaster. |
| **The cluster says `foreign`,** unless it was restored from that one, has its secret, or is an unconfirmed restore | Chosen. Sharing a secret is how an operator already says that old senders belong here. |

The price: a new cluster with no backup and a new secret gets no earlier events.

**1381. A sender without a queue wrote `kestrel.rejects.ndjson` into the working folder.** It could not even be made if a deploy had deleted that folder. The file
holds addresses, has no bound, and would appear beside programs that chose to have no files. Such a sender now logs each rejected event whole. `rejects=` still names a file.

**1382. After `trust-disks`, one early write cost an advertiser its lost rates and invoices.** With the bucket down, new rates were accepted, and the journal's books
could then never be taken back. Recovery also passed over any books whose version had risen since the loss, which by reading retention can cause. Now writes get 503 until the journal has been read.
That is noted in the metadata store, or every later leader would need the bucket before it could bill. Since all wait for it, one damaged object must not stop the
reading: that advertiser is named, and the partition's invoices are held.

**1383. A journal's invoice could outlive its epoch's order.** `--recover-metadata --accept-loss` does that plainly: the invoice came back, the block didn't, and the next
invoice was issued under epoch 1 without a word. A new order would also have taken the lost number, and been verified by the lost rules. Recovery now leaves out such pins, and names the epochs in
a restore's notes or in a hold. Writing orders before invoices would not have helped, since this recovery reads no orders from the journal.
My first fix only asked whether an order with that number exists. One that is given while the bucket is down passes that, so the rules are compared too.

**1384. A drill could not restore while the original was changing rates.** The original replaces an advertiser's list of entries between the restore's listing and its reading,
and both of two tries failed with "has no object". The restore now reads the newer one.

**1385. An invoice that came back was adjusted against a log that had not caught up.** I met this while looking for false holds. Right after `trust-disks`, the lost block was still being
replayed, and the next invoice charged 67.50 for clicks that had been blocked and invoiced as such. Events that senders had yet to resend would be credited in the same way. A partition whose journal has anything that its log
lost now holds its invoices, as a restore does, and `kestrel cluster confirm` waits for the epochs whenever it releases a hold.

**1386. That fix waited only for orders that had not ended.** The lost block's order had ended, and its test passed only because the replay was quick. On a spread partition
in CI, the next invoice charged 70.00 for 2.50. Confirming now asks the partitions about every activated order.

## The size of a mark stays

With 40 logs an answer has 886 bytes for 339. On paper, 3,000 senders with 20 requests a second each then get 33 MB/s more from the whole cluster, while 6 million events of 300 bytes
are 1,800 MB/s. The simple encodings save a quarter of that 2%, and the others [give up evidence](marks.md#cost).

## What held

One run with etcd, a bucket, a spread partition, 60 senders (10 with queues) and two consumers, at about 600 events/s, on a busy machine. A paused leader, a paused etcd, a power cut of all nodes and an emptied disk
caused no resend, rewind or alarm. Then came a backup, a resize, a block, more invoices and a power cut, and a restore with a killed consumer and a killed leader.
All 61,244 events counted once, and all 98 invoices read as issued, of which 23 were newer than the backup.
