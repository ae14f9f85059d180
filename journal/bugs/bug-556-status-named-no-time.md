# Bug 556: status advised `trust-disks` without saying what was at stake

**Found by** a model that wrote none of the code. With two machines dead, status named neither a time nor what the metadata store had witnessed.

**Cause.** Both came only with the fence of a takeover. A lone replica never gets that far, since nobody agrees that the leader is silent.

**Fix.** A replica that has been alone for a moment reads the witness, and says what its own log vouches for.

**Cost.** One probe of the store for each attempt of a lone replica.

**Test.** `test_a_lone_survivor_says_what_may_be_missing` in `tests/log/test_remembered_commits.py`.
