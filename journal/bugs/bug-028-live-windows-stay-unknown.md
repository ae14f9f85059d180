# Live windows got 503 after their lost archive had been put back

**Found by** a model that tested the operator's tools, from a caveat in the docs.

**Cause.** Folds that were built without the archive were never built again, so its windows had to close and be backfilled. A
staged replay's lost block was rebuilt only after the switch, which needs that block.

**Fix.** `Found` now ends the absence at the first minute that is not exact, and has the fast path and the slow path's fold built
again. The exact windows are backfilled at once. What was archived meanwhile may repeat an id of the lost file, so rebuilds and
recounts find the duplicates afresh in such files. A lost staged block is counted again, as the difference between what the replay
has covered and its other blocks.

My first version kept the absence, and marked the windows that were open at `Found` as counted. One window that had closed
meanwhile then still failed most reads until all had closed.

**Cost.** The partition pauses for one rebuild when the file returns. Earlier logs replay as they did, since a field turns this on.

**Tests.** `tests/simulator/test_returning_files.py`.
