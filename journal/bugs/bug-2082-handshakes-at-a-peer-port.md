# Bug 2082: strangers' handshakes at a peer port caused takeovers

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** 1,500 connections without a secret sent a TLS hello to one node's peer port at once. The node was taken for dead, and senders waited 10 s.

**Cause.** The HTTP port gives handshakes a share of the loop. The peer port made each as its hello arrived, so one turn of the loop took seconds.

**Fix.** The peer port accepts into the same `Handshakes`, and gets a connection only once that is complete. Light addresses go first, so a real peer passes the crowd.
Among 4,096 unfinished handshakes the oldest makes room, as it did before.

**Not chosen.** The smaller share that clients get under overload. Time is measured by the clock, so on a starved node a few handshakes would use it up, and its peers could not connect.

**Cost.** A node that many peers dial at once spends at most half of its time on them.

**Tests.** `test_a_crowd_of_handshakes_holds_up_neither_calls_nor_new_peers` and the one after it, in `tests/net/test_encryption.py`.
