# Bug 263: a custom rule that had come to load slowly could never be tried

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it.

## How it showed

A rule whose first call in a process took 1.5 s got no verdict "whatever the event", so its partitions would refuse all events.
It was shown on the sandbox alone. An order refuses such a rule, but its data may grow afterwards.

## Cause

Every new child loaded the data again, and had 1 s for that.

## Fix

If the call on a bare event takes too long, it gets 8 s once. The worker then loads the data itself, and its children inherit it.

## Test

`tests/counting/test_sandbox.py`. It also shows that a rule which has come to raise on the bare event does report its rows, which
a tester had doubted.

## Options and wrong guesses

A rule that has come to hang on the bare event for good still stops its partitions until an epoch lifts it. Suspending it would
not help: every process that compiles its epoch calls it on that event, without a limit.

## Cost

A leader gives up on such a rule 8 s later in each try.

## Since 0.5.0

A call on real events gets no extra time for loading. A plugin loads in its `open` hook: see [Opening plugins](../opening-plugins.md).

## A starting node called the rule outside the sandbox

**Found by** a model that wrote none of the code. A rule's native code crashed once its data file was damaged. Every starting node died with it, so no epoch could lift it.

**Cause.** A node called the rule in its own process in three places: in its `open` hook, on a bare event whenever it bound the rule, and on the open events of its log.
It did the first two for every epoch within retention, so even lifting the rule would not have helped.

**Fix.** Binding a rule no longer calls it, and a node opens only the plugins of open windows and of a pending epoch, unless they are suspended. Before it first does so,
a worker's child opens them and judges all events that are not exact (`node/retrial.py`). A stripe's leader does the same before its first stretch. If that hangs or crashes,
the node lets others lead. A leader that still fails after 15 s suspends the rule, which holds invoices. A running leader makes the same trial when a closing has stood still for 30 s,
since its steps would otherwise crash for ever.

| Option | Why not |
|---|---|
| Only drop the call on the bare event | It is how a node learns that a file is missing on its machine alone, and the log's events would still end it. |
| Try only the bare event in a child | A look-up in damaged data crashes only on real events. |
| Take every call out of the node, or log the verdicts | It is the whole cure, but changes the fast path and the log's format. Not tried. |

A wrong guess: the leader's duty first paused for five minutes after any trial that passed, also one from before the rule existed. The simulator showed a closing stuck for three minutes.

**Cost.** A replica that first counts under a plugin calls it twice on the open events, and runs its hook twice. Followers no longer run hooks ahead of time.
A node whose hook fails only for an earlier epoch now leads, until it has failed to try late events three times.

**What remains.** A rule that is damaged between its trial and a running node's call still ends that node once. A rule that only raises, on every node, in its hook or on a bare event,
makes its partition wait until its file is back. A late click whose minute is exact makes a step call the old rule on the earlier clicks if there is a cap; no trial covers those.

**Tests.** `tests/node/test_crashing_rules.py`, on real nodes, replaces the expected failure. The last test of `tests/simulator/test_rules_that_come_to_fail.py` has the running nodes.
