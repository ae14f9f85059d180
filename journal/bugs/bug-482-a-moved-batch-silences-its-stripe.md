# Bug 482: a moved batch made a gateway give up a sound stripe

**Found by** a model that read the code, and shown with a fake clock in `tests/gateway/test_resizing.py`.

A batch that an old log sends back in a resize keeps its deadline. If that passed before the new stripe's first answer, the gateway took the stripe for
silent, even if it had had the batch for only 10 ms. It then gave up all its other batches for that stripe, and refused new ones until an answer came. No event was lost.

A stripe's silence now counts from when it got the batch. A new deadline for moved batches would also have done, but a request could then wait twice as long as promised.

This may explain some of the refusals of [bug 401](bug-401-many-overloaded-partitions-spread-slowly.md). We did not measure that.
