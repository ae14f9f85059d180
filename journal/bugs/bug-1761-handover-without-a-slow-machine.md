# Bug 1761: a slow leader handed over, and status named nobody

**Found** in the logs of 24 machines at 2 million events/s: in 3 of 9 handovers, the old leader never logged that it was slow.

**Cause.** A leader hands over if it loses a little more than one follower. But a node called itself slow only if it lost far more than most peers, or had failed a trial.

**Fix.** A handover for slowness counts as a symptom, so status names the machine and the log's new leader for 10 s.

**What remains.** A machine that stays only a little slower is named for those 10 s, and then only in its worst moments.
