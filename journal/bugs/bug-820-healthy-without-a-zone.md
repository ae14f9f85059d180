# Bug 820: a cluster was healthy while a zone had none of its replicas

**Found by** a model that wrote none of the code. It restarted six machines one zone at a time, as the manual says. One zone was away for longer than `gone_after`.
On its return `cluster wait` passed, while all six partitions had two replicas in one zone. When that zone stopped, none was available.

**Cause.** Status didn't look at zones. Only balancing moved replicas back: one at a time, and to a slower machine only if it had none.

**Fix.** A log with two replicas in one zone is "degraded" while a zone without one has a running store. Status names that zone, and `cluster wait` waits.
Moving a replica there is a repair, so eight go at once, whatever the machines' speed.

**Result.** The finder's script holds, also with slower machines in that zone.

**Cost.** After a zone's crash, `cluster wait` also waits out its nodes' probation, which is 15 s after one failure.
If all of a zone's stores are marked slow or are nearly full, it waits until they are mended or drained.
It doesn't wait for files to follow their replicas. They have copies in two zones meanwhile.

**Tests.** The first of `tests/simulator/fleet/test_repairs.py`, and `test_replicas_return_to_a_zone_together_although_its_machines_are_slower` in `tests/control/test_placement.py`.
