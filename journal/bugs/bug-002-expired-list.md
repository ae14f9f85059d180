# A rollback to rules whose block list had expired was accepted

**Found by** the models that tested exact counts and ageing clusters. No fault was needed. Once retention had passed a
long list, an undo or an old staged epoch could still name it. Usually that epoch never ended, and barred every later
replay. If nodes still had the list compiled, or on disk, it took effect without its file. The next restart then left the
partition without a leader for good, and a backup that exited with 0 restored the same state.

**Cause.** An order's new lists were stored before the order, and nothing looked at the lists that it took over from
earlier epochs. The timeline took any epoch. Retention kept the lists that the schedule named, but could not bring one back.

**Fix.**

- `Prepare`, `Enforce`, `BeginEpoch` and `Switch` have no effect unless the timeline holds the epoch's lists. A field turns
  this on, so earlier logs replay as they did.
- An order or activation first asks the leaders to hold and renew its lists (`epochs/holding.py`). They take back one of
  which a copy is left anywhere, and otherwise the request gets 409. One leader's word is enough, since the others can
  borrow, so a partition that is down refuses no order.
- In a cluster or backup that is already in that state, the list becomes an absent file, as in
  [the entry on lost lists](bug-003-lost-list.md). Saving goes on, and a backup exits with 1.
- An activated replay whose list is gone can be cancelled. Its order is marked `abandoned`, and stays activated, because
  some partitions may have taken it over open windows, and an undo must know that.

**Rejected.** Keeping every list for ever would keep users' addresses past retention. Giving the list up, and counting as
if it were empty, would end a stuck replay, but by billing what the list blocked.

**Cost.** Format 4 of checkpoints, and of abandoned orders. An order that names an older list costs a record in each
partition, and waits 5 s for a partition that is down.

**Tests.** `tests/timeline/test_lists.py`, and `test_no_order_or_activation_brings_back_rules_whose_list_is_gone` in
`tests/node/test_lost_lists.py`.
Release 0.3.0 was also driven into both states, stuck and in force. The upgraded cluster and a restore of its backup each
saved at once, and had the right counts after one replay.
