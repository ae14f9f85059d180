# An idle partition kept its nodes' whole log on disk

**Found by** a model that tested ageing clusters. After lateness was raised to two hours, each node kept hundreds of MB of log,
all of it archived.

**Cause.** A partition without events took a step only when a window closed, and none does for a while after such a change. Its
clock ticks lie in every file of the log that a node's partitions share.

**Fix.** Ticks alone get a step after 75 s. That is longer than the minute between closings, so it adds none in ordinary running.
It counts [real time too](bug-026-pending-while-clocks-are-behind.md), since wrong clocks also stop closings.

**Test.** `test_an_idle_partition_lets_go_of_its_log_although_no_window_closes` in `tests/simulator/test_clocks.py`.
