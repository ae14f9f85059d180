# Bug 425: an emptied replica could stay behind for as long as an overload lasted

## How it showed

Three replicas share one core, and senders always have more. One replica is emptied and restarted. In one of two runs of the whole test suite, the cluster was not healthy 120 s later.
With one spinning process on that core, two runs in four failed, and the other two took about a minute.

## Cause

The replica had the log within seconds. It was the standby's fold that never finished, for two reasons.

- **It rested for a third of the time,** to keep to four times the partition's rate, although it reached only 1.3 times that rate. A trace showed it folding 650,000 events/s while
  480,000 arrived, so a lead of 7 million took 45 s.
- **Each change of the standby threw that work away.** The leader names another as soon as this one is silent for a second or its disk is slow, and names it again afterwards. The role moved and came back in both failed runs.

## Fix

A standby that gains too little no longer rests (`fastpath/rebuild.py`). While no follower is warm, the planned standby keeps building beside its substitute (`log/leader.py`).
With the spinning process, five runs in five then passed, in 24 to 31 s for the whole test. The two changes were not timed apart, and those runs also had the [limit on surges](../surge-on-one-partition.md).

Cutting the partition's credit until it has a standby was considered, and not built. A standby is new after every failure, and the cut would then refuse events at ordinary loads.

## Tests

`test_windows_close_and_an_emptied_replica_catches_up_during_a_long_overload` in `tests/gateway/test_overloaded_partition.py`, with its load and limits unchanged.
`tests/gateway/test_overload_spares_others.py` has a test for each cause.
