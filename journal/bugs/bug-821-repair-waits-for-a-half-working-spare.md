# Bug 821: a repair waited without end for a half-working spare

**Found by** a model that wrote none of the code. A spare's peer port was closed, and a replica died.
With `gone_after` at 8 s, the log still had two copies 92 s later, beside a sound idle machine. Status never named the spare.

**Cause.** Placement gave up a planned node only if it was down or leaving. This one checked in as usual.

**Fix.** A newcomer whose position stands still for 15 s gives way to another node, and that log avoids it for two minutes (`control/arrivals.py`).
That covers drains and moves for balance too. The patience doubles with each node that is given up, so that a large checkpoint still crosses a slow link.
Status names a newcomer that has nothing yet, or is held up.

**What failed.** The first version missed a spare whose disk hangs, since its log grows in memory. A replica that says that it is held up now counts as standing still.
Another model then gave a zone only a half-working store. Each move that was given up went on to some other idle machine; now the sound replica stays.
Those moves also took all eight places for repairs, so four partitions kept two copies for 46 s after a death. Replicas that can't stay now have eight places of their own, and a replica's failure sets the patience back to 15 s.

**Result.** The finder's script holds for a closed port, a cut link to the leader and a frozen disk. The first two were rebuilt after 25 and 24 s.

**Cost.** A sound newcomer whose checkpoint takes over 15 s is given up, and that transfer begins again elsewhere.

**Tests.** `tests/simulator/fleet/test_repairs.py` and `tests/control/test_arrivals.py`.
