# Bug 620: a home that went back to before a resize could not recover below level 6

**Found by** a model that wrote none of the code, by reading. Until an upgrade from 0.5.0 was finished, such a partition stayed down after `trust-disks`.

**Cause.** [Bug 391's fix](bug-391-home-goes-back-before-a-resize.md) logged a new record, `Reclaimed`, which level 5 refuses.

**Fix.** The home logs `Planned` and `Drained` instead, at every level. `Reclaimed` differed from those in one way: it gave the stripes a position from before the loss,
which marked them as survivors. The published layout shows that too (`Partition.is_survivor`), and it stays until a round has found them broken.

**Rejected.** Keeping `Reclaimed` for level 6. Two ways through a rare recovery would each be tested half as much.

**Cost.** A leader of 0.5.0 that takes over in mid-recovery has no such rule, and takes those stripes for sound. That release has bug 391 anyway.

**Test.** `test_a_home_that_goes_back_to_before_a_resize_recovers_at_any_level` in `tests/simulator/test_recovering_stripes.py`.
