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

## Still open: a starting node calls the rule outside the sandbox

`tests/known_bugs/test_263_rule_called_without_a_limit.py` shows it. Two small fixes were weighed by reading, and neither was built:

- **Drop the call on the bare event.** It is how a node learns that the rule fails on its machine alone, as when a file is missing. Events on which a
  rule raises pass it, so that node would count wrongly instead of standing aside.
- **Make the call in a thread or a child.** The node would still call the rule in its own process on the open events of its log, which were screened
  before the rule came to hang. A thread also can't contain a call that holds the GIL or ends the process.

A fix must take every call of a rule out of the node's process, or log the verdicts.
