# Bug 1590: plans and leaders chased each other, and a sound node was blamed

**Found by** the fleet simulator, whose seed 45 showed four logs' plans changing several times a second for three seconds. A model that wrote none of the code traced it.

**Cause.** A plan names B, and A begins to hand over. B then counts as suspect, so the coordinator adopts the present leader, and the plan names A again. The handover ends all the same.
The coordinator took that for a takeover from A, and blamed A. With both suspect, it now adopted B, while B was already handing back by the plan before. A slow coordinator keeps this going.
The rule is older than slow machines, but they are suspect, and make handovers long.

**Fix.** For 5 s after a plan has changed, the leader that the last plan named is neither adopted nor taken for proof of a failure.

**Measured.** The new test's story blamed a sound node in most of eight seeds, and now in none. It shows only the first turn of the chase, since its coordinator is too quick for more.
