# One kill of the process that tries rules exempted every like event

**Found by** a model that tested exact counts. It sent one SIGKILL to the idle child in which custom rules are tried.
A sound rule then passed 1,001 of 1,002 bot clicks, and they were billed.

**Cause.** The first failure of a call was taken for the rule's. The dead child failed the next call, which had one event,
so that event was at fault, and its inputs were remembered as fatal. With a larger batch and no patience left, the same
kill suspended the rule. The child asks to be the kernel's first victim, so any shortage of memory did this. Two more of
the kind: a call that stalled once, and a `MemoryError` on a machine that had no memory to give.

**Fix** (`counting/sandbox.py`). A fault stands only if it repeats in a new child: once, or three times for a crash.

- Before each repeat the new child calls the rule on a bare event. If that fails, the event is not the cause, and the job
  fails without a verdict.
- After a crash that child also idles for twice as long as the failed call lasted. Whatever kills children so often that
  no call can end then kills the idle one too.
- A crash gives no verdict if the kernel's `oom_kill` count rose meanwhile.
- A `MemoryError` is the rule's only if the child can still map the 512 MiB that a rule may take.

**Rejected.** Checking that the child is alive before a call fixes the script, but not a kill during a call. Never blaming
a rule for SIGKILL would let a rule that kills itself stop its partition. Repeating only single events' failures is
cheaper, but passing failures of batches would still use up the patience that suspends a rule.

I first also refused events when the child lacked threads or descriptors. That exempts nothing as it is, so it stayed.

**Cost.** Each real failure takes twice as long: finding one hanging input among 1,500 events took 2.0 s. Calls that pass
cost nothing more. Exemptions that were logged before stay, and a replay under a new epoch tries those events again.

**Tests.** `tests/counting/test_sandbox.py`. All cases of kills, stalls and denied memory failed before.
