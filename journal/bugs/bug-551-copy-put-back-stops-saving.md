# Bug 551: putting a stripe's archive back on the home's leader stopped saving

**Found by** a model that wrote none of the code. No impression was saved for 90 s, with every node running.

**Cause.** The leader could read its own copy, and logged that the file was back. The stripes then built their folds again, and asked only the file's holders, which had no copy.

**Fix.** A node that gets a file from none of its holders also asks the partition's replicas, where the manual says to put it. Holders that repair their copy do the same.

**Cost.** A fetch that fails makes up to three more calls. Replicas that were silent lately are left out, so that they don't hold it up for a minute.

**Tests.** `test_a_copy_that_is_put_back_on_a_replica_is_fetched_although_that_is_no_holder` in `tests/storage/test_files.py` fails without the fix.

**The first fix was incomplete,** as a model that tested it showed. It left out the leader too if that had been restarted within a minute, and saving stopped for 44 s.
The leader is now always asked. The next test in that file shows it.
