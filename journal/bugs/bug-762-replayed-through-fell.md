# Bug 762: `replayed_through` fell

Found by a model that wrote none of the code, in its record of clients' requests.

**How it showed.** Answers said 2, 1 and 2 again, long after replay 2 had switched.

**Cause.** Any unfinished replay was taken for the last one ordered. The recount of [windows that close during an activation](bug-054-closing-during-activation.md) is a replay too, but nobody orders it.

**Fix.** That recount is left out. The other readers of `last_replay` compare the epoch's number, or already ask.

**Cost.** None.

**Test.** `test_a_recount_of_missed_windows_takes_no_replay_back` in `tests/simulator/test_activation.py`.
