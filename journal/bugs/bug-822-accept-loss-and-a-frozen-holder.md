# Bug 822: with a frozen holder, `accept-loss` timed out and blamed the leader

**Found by** a model that wrote none of the code. It repeated on three real nodes: after 91 s, the command said that the leader "did not answer in time".

**Cause.** A frozen node keeps its connections open. The leader waits 60 s for a source that was silent before, and each caller that joins a download puts that source back in line.

**Fix.** The search begins by asking every holder and replica for unfinished copies. One that stays connected and silent twice now ends it, with an error that names that node.
It may have the only copy, so the file is not given up until that node is mended or stopped.

**Cost.** A frozen node must be stopped first. If the leader has no open connection to it, it still counts as down.

**Test.** `test_a_frozen_holder_is_named_since_it_may_have_the_file` in `tests/storage/test_partial_copies.py`.
