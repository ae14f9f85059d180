# A doubted jump of the clocks was followed once replicas had moved

**Found by** a model that tested ageing clusters. All clocks stepped a day ahead while replicas were spreading to new machines.
The cluster rightly waited, but each partition followed once two of its replicas had moved. Minutes hours ahead became exact zeros.

**Cause.** Each run of a replica watches its clock from its own start. One that began after the jump saw no step, and two
such "unbroken" clocks outvoted the third. Restarting nodes one by one did the same.

## Fix

Each replica also reports what its clock showed when it began. Those that began after the log stood still can't outvote
one that saw the step, unless another long-running one saw none. While the leader doubts for that reason, its heartbeats carry
the time without the step, and each replica takes that memory over. So it lasts while any one replica keeps running.

| Option | Verdict |
|---|---|
| One watch for each node | Not built. It misses machines that are added or restarted during the jump. |
| Keep the clock's offset on disk, with the kernel's boot id | Not built. It misses added machines and reboots. |
| Any replica that saw a step overrules those that began later | My first version. After real downtime all have just begun, so one clock that stepped then would have stopped the partition. |

**Tests.** In `tests/simulator/test_clocks.py`, every replica moves, or restarts, during a jump. `tests/log/test_logtime.py` has the
one clock after downtime.

**Cost.** If two nodes are down, and the third's slow clock is set right meanwhile, the partition waits for as long as that
step, or for `--trust-clocks`.
