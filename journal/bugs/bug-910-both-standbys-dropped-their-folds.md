# Bug 910: both followers could drop their fast paths at once

- **Found by:** a model that ran `test_each_event_is_read_once_for_all_new_stripes_and_their_first_steps` with other seeds. Five of 60 failed.
- **How it showed:** ids were read from the archive a second time. That test counts work, and no answer was wrong: another replica was building a fold.
- **Cause:** a follower acknowledges the message that dismisses it as standby before it drops its fold, so that answer still said `warm`. The leader then chose it again,
  or dismissed the other follower on its word. After a pause of the standby, 6 of 30 simulated runs had no warm follower for a whole rebuild. A takeover would have waited that long.
- **Fix:** a dismissed standby says that it is cold in that very answer. None of those 30 runs then lacked a warm follower.
- **Wrong guess:** that two holders had divided the same piece.
- **What remains:** seeds 22 and 51 still read again. In both, a new stripe hands over to its planned leader, and its third replica begins a fold in the new term.
  An answer that was under way before the dismissal can also still mislead the leader. Both cost only time.
  `tests/known_bugs/test_910_events_read_twice.py` shows the first: with seed 22, 50 events take 100 reads. It tries up to 60 seeds, and its mark is not strict, since schedules shift.
- **Cost:** none known. No message changed.
- **Test:** `tests/simulator/test_standby.py`. Four of its twelve seeds failed without the fix. It was not shown on real nodes.
- **A changed test:** the new timing left seed 0 of `test_the_promises_hold_while_archives_are_joined` without a joined archive of a stripe. Seeds 1 to 7 still have one, and all eight keep the promises.
  The test still runs its seeds with every check, and now goes on to further ones until it has seen such an archive.
