# Bug 366: an expired event's user stayed in a quiet cluster's logs

**Found by** a model that searched the nodes' folders for a user whose archive had expired.

**Cause.** Only a log file that has ended can be deleted, and a file ended at 64 MiB. Clock ticks alone take very long to fill that. Bug 270
had the same cause, and its fix covered only nodes without replicas.

**Fix.** A file also ends after a minute. It then goes as usual, once every partition has archived its entries, so records leave the log
long before they expire. From the start of a new cluster until the user was gone from all folders took about two minutes, in one run.

| Option | Verdict |
|---|---|
| End the file when retention's floor passes one of its events | The log would have to know event times. An import can expire at any moment, so it gains nothing. |
| Punch holes where entries were archived | Recovery would take them for damage, also in 0.4.0. |
| **End it by age** | One rule, and no new format. |

A file used to get its blocks in advance only after a full one. At under 1 MiB/s none would be full any more, so it now gets twice the last file's size.

**Cost.** Three more syncs a minute on a quiet node.

**What is left.** A partition without a leader archives nothing. The files with its last entries stay until it is back, and they also hold other partitions' records.

**Test.** `tests/storage/test_idle_log.py`.
