# Bug 1760: during an upgrade, a stand-in could keep a log against the plan for good

**Found** by reading, and shown in the simulated fleet.

**Cause.** A stand-in that leads nothing else keeps its log, and counts on being adopted after a minute. The coordinator learns of it from `Route.relieved`, which level 6 can't carry.
There it adopts a new leader only while the old one is on probation and another replica is not. Otherwise the partition stayed "moving", which also stopped balancing.

**Fix.** A stand-in whose route doesn't say why it leads hands back once the planned leader is well.
