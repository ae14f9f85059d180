# Bug 1420: a stripe's damaged part restarted its home's replica

**Found by** reading the two copies of a step's code, while [merging them](../shards-and-homes.md). A simulator test then confirmed it.

**Cause.** A step's new file may fail its checksum while it is copied. For the home's own part, the error was turned into `Unavailable`, so that the step would not take it for damage to the log.
A stripe's copy of that code lacked this. Its error reached the home as `Damaged`. The home's leader then closed its sound replica, read its log again and came back as a new incarnation.
That cost a takeover. It lost nothing, since only entries that fail their checksum are cut.

**Fix.** Each shard deals with damage to its own log, in `LocalArchiver.write_part`. The home's step no longer acts on `Damaged`, so a stripe that runs 0.6.0 can't cause this either.

**Test.** The last one of `tests/simulator/test_unpublished.py`.
