# Bug 623: `finish-upgrade` reported success at a gateway of 0.5.0

**Found by** a model that wrote none of the code. It printed "The upgrade is finished: the cluster is at level 5". No release had it.

**Cause.** The command knew an old gateway only by the 404 of 0.4.0.

**Fix.** It fails unless the cluster reaches its own release's level.

**Tests.** The first test of `tests/upgrade/test_finishing.py`.

**The first fix looked too late.** A model that tested it ran 0.5.0 at level 4. The command failed, but had raised the level to 5. It now looks at the nodes' releases first
(`test_the_command_does_not_finish_an_upgrade_to_another_release`).
