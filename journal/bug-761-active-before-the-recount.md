# Bug 761: an epoch reads `active` before a missed window is recounted

Found by a model that wrote none of the code. **It is open.** It is what [bug 54](bug-054-closing-during-activation.md) left, and listed as a cost.

**How it showed.** A replay was left staged, and a publisher was blocked 0.1 s before a minute closed. The new epoch read `active`, but that minute kept epoch 1,
and its invoice billed the publisher's events. The minute's label and the invoice's `basis` say so, and the first invoice after the recount credits it.

**Cause.** The recount is a replay, and a partition runs one at a time. A staged one may wait for days.

**Options.** They were weighed by reading the code, and none was built.

| Option | Why not |
|---|---|
| Don't say `active` until then | `kestrel replay` would wait for days after an urgent rule is in force, and the minute would be billed the same. |
| Refuse that minute's invoices | A forgotten preview would stop billing. |
| Drop what was staged, and stage it again | That repeats up to 90 days, and loses the credit for minutes that have expired since. |
| Set the staged replay aside for the recount | This is the fix to try. About 25 places protect a replay's blocks, lists and minutes by reading `timeline.replay`, and each would have to know of two. |

**Test.** `tests/known_bugs/test_761_active_before_the_recount.py`, expected to fail.
