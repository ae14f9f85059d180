# An idle partition kept its nodes' whole log on disk

**Found by** a model that tested ageing clusters. After lateness was raised to two hours, each node kept hundreds of MB of log,
all of it archived.

**Cause.** A partition without events took a step only when a window closed, and none does for a while after such a change. Its
clock ticks lie in every file of the log that a node's partitions share.

**Fix.** Ticks alone get a step every 30 s while no window is due to close within a minute, so ordinary running gets no more
steps. Wrong clocks also stop closings, so they get one after 75 s of [real time](bug-026-pending-while-clocks-are-behind.md) in any case.
My first version had only the 75 s, and a test by another model, which allowed a minute, failed on it.

**Test.** `test_an_idle_partition_lets_go_of_its_log_although_no_window_closes` in `tests/simulator/test_clocks.py`.
