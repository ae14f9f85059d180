# Bug 823: drains waited for a silent bucket, and didn't say so

**Found by** a model that tested the fix of bug 764. A gateway that drained beside a store waited for the bucket too, and `drain --wait` said only "is draining".

**Cause.** Status asked the leaders about all draining nodes at once, and dropped the error that named the bucket.

**Fix.** It asks about stores apart from the others. `drain --wait` prints the obstacles of `/v1/drain-check`.

**Cost.** One more question to each leader for each poll of `drain --wait`.

**Test.** `test_only_stores_wait_for_the_bucket_and_the_command_says_why` in `tests/bucket/test_draining_owners.py`.
