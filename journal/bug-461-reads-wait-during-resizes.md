# Bug 461: a read can wait over 3 s while partitions resize

In the last run of [the outside check](outside-check-of-0.5.0.md), seed 11 on `8f9f78b6`, 3 of 3,510 polls were not fresh although nothing had failed. No answer was wrong, or old without a mark.

One poll was sent at 21:00:21.9, and got 503 after 3.1 s. Its partition's three new stripes opened at 22.9. In the same three seconds, a second partition changed its leader and a third was resized.
Another answer was 3.1 s old, and marked stale. Five nodes, etcd and the clients shared six cores with a full run of the tests.

The cause is not known. The nodes may simply have lacked CPU for so many new folds. Or the first round over new stripes may wait for something that it needn't.
We have not reproduced it, so it has no test. First, time that round on starved nodes.

The same run marked 112 answers stale that were under 3 s old. A replica probably answered for a slow leader, and can't know its answer's age.
