# Bug 761: an epoch read `active` before a missed window was recounted

Found by a model that wrote none of the code. It is what [bug 54](bug-054-closing-during-activation.md) left, and listed as a cost.

**How it showed.** A replay was left staged, and a publisher was blocked 0.1 s before a minute closed. The new epoch read `active`, but that minute kept epoch 1,
and its invoice billed the publisher's events at 100,000.00. The first invoice after the recount would have credited that.

**Cause.** The recount was a replay, and a partition runs one at a time. A staged one may wait for days, so the epoch's state left that debt out.

**Fix.** Beside another epoch's replay, the leader recounts the missed minutes in a duty of its own (`epochs/beside_replay.py`). It runs the replay's tasks, but logs none of them.
One record, `CaughtUp`, publishes all their blocks, changes the minutes' epoch, and makes an older replay end before them. It is void if anything was archived or switched since they were counted.
The exception in the epoch's state is deleted: it reads `active` only when no recount is owed. The finder's script now bills 0.00.

**Other options.** They were weighed by reading the code, and not built.

| Option | Why not |
|---|---|
| Let no minute close during an activation | Closing never waits, and an epoch that lacks a plugin would stop all billing. A leader also hears of an order after its 202, so the gateway would have to fence every log first. |
| Only withhold `active` | `kestrel replay` would wait for days after an urgent rule is in force, and the minute would be billed the same. |
| Refuse that minute's invoices | A forgotten preview would stop billing. |
| Drop what was staged, and stage it again | That repeats up to 90 days, and loses the credit for minutes that have expired since. |
| Two replays in the timeline | This was the first guess. About 25 places protect a replay's blocks, lists and minutes. Blocks that are in no timeline need none of them, since counting a few minutes again is cheap. |
| Use the new record for every recount | Levels 4 and 5 need the recount as a replay, so nothing could be deleted yet. It can go when they do. |

**The one thing that the two share.** A late event that is unarchived at a switch must have been tried under the epoch's custom rules, and leaders do that for one coming switch.
The recount takes that place. A replay that has lost it meanwhile begins its comparison again.

**Cost.** A record at level 6, and a duty that wakes five times a second. The slow path waits while the missed minutes are compared, which was not measured with many campaigns.
A new leader begins the recount again, and so does a replay its comparison, if the record comes during that. Before `finish-upgrade` it still waits for the replay: the epoch then reads `replaying`, and `waiting` says why.

**Tests.** `tests/simulator/test_missed_windows.py`. Its tests fail without the duty, without the screening on the home or on stripes, and without the replay's check that it kept its place.
