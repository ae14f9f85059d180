# Bug 2003: one version of a window of the whole network had two totals

**Answers now name their content. The sum itself can't.** Found by a model that wrote none of the code.

**How it showed.** Two streams with `all=true` showed one window at the same `version`, with different totals. There was no fault.

**Cause.** The version is the sum of the partitions'. One gateway had read the versions (11, 20), and another (10, 21).

**Why the sum stays.** The contract prescribes it. Both answers are right, and no function of the sum tells them apart.
Only one order for all snapshots would, which needs a round through one node for every read. One reader never sees the clash, since its cursor keeps each partition from going back.

**Fix.** Each window also has `versions`, the list that was added up. The same list always has the same counts, and the manual says to cache by it.

**Cost.** About ten bytes for each partition and window of such an answer.

**Test.** `test_a_version_is_the_sum_of_the_partitions_and_rises_with_an_amendment` in `tests/network/test_answers.py`. The tester's script compares only `version`, and so can still show two totals.
