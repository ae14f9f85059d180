# Bug 461: a read can wait over 3 s while partitions resize

In the last run of [the outside check](../outside-check-of-0.5.0.md), seed 11 on `8f9f78b6`, 3 of 3,510 polls were not fresh although nothing had failed. No answer was wrong, or old without a mark.

One poll was sent at 21:00:21.9, and got 503 after 3.1 s. Its partition's three new stripes opened at 22.9. In the same three seconds, a second partition changed its leader and a third was resized.
Another answer was 3.1 s old, and marked stale. Five nodes, etcd and the clients shared six cores with a full run of the tests.

The same run marked 112 answers stale that were under 3 s old. A replica probably answered for a slow leader, and can't know its answer's age.

## Cause

I expected the first round over new stripes to wait for their folds. So I timed every round on five nodes that shared three cores with 14 busy loops, with a resize and a replay about every 5 s.
Of 683 polls before any partition was spread, none took 1.5 s. Of 653 afterwards, two got 503.

That guess was wrong. 22 rounds took over 0.6 s, the longest 1.02 s, and only three of those were a leader's first with some stripe. For 85% of their time, the leader was waiting for a core.
Resizing matters because it adds work, and because rounds then ask both the old and the new stripes.

In the simulator, rounds of 0.6 s were enough for a 503 that said that there was no leader. There were two causes:

- A poll with a cursor lets a replica stand in for a slow leader. The gateway then dropped the leader's reply, for which the polls without a cursor were waiting.
  So steady polls with a cursor starved the others. That fits the 112 stale answers above.
- A poll can wait for four rounds. Its gateway has one fetch under way for each partition, and a fetch waits for the running round and then for its own.

The two real 503s also met a takeover from the starved leader, so they may have had that cause instead.

## Fix

A replica's update no longer voids a fetch that polls without a cursor wait for. Those with one get the cache or the standby channel meanwhile.
And a poll's 3 s begin when the leader confirms the fetch before its own. I made the second change first, and 14 of 40 polls still failed with rounds of a second.
With both, none fails at 1.2 s (`tests/simulator/test_rounds.py`). If a leader is slow and then dies, a 503 can take up to 6 s.

## Still open

Rounds of over 1.5 s still give 503 (`tests/known_bugs/test_461_polls_behind_slow_rounds.py`), and slightly quicker ones an answer that is rightly marked stale.
Overlapping rounds would halve the wait, but give a starved leader more to do. That was not built.
