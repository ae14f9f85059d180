# Bug 956: the simulated fleet's sender never began a new series

This was a bug of the tests. The product is unchanged.

**Found by** a model that wrote none of the code, with a stricter test for bug 551. After a stripe's three replicas had restarted, its leader answered `not_leader` for ever.

**Cause.** A node that has sent a part back does the same with the rest of that series, so that no part passes an earlier one. Gateways begin a new series whenever they send again, also those of 0.4.0 and 0.5.0.
The fleet's `Traffic` always used series 0. It tried through every node while the leader was starting, and from then on each of them was sent back.
The other simulator gives each attempt a session of its own.

**Wrong guess.** The report blamed the archive that the test puts back. But the sends were stuck before that.

**Fix.** Each attempt has its own series. No limit, load or seed was changed.

**Test.** `tests/simulator/fleet/test_put_back_on_the_home.py` fails without this fix, and also without that of bug 551.
