# Bug 504: one machine's memory was overruled without an alarm

**Found by** a model that wrote none of the code. All volumes went back, and two of three machines rebooted. The third one's note showed that its disk was short,
but the takeover cleared that mark. Saved events vanished, and status was healthy.

**Cause.** The note says what a run had synced. That may never have been committed, so two sound disks rightly outvote it.

**Fix.** [Bug 503's note of commits](bug-503-newer-note-ignored.md) can't be outvoted: a takeover needs a log that reaches it (`vouching.lacks_remembered_commits`).
If the other two have gone on before that machine answers, nothing can be held up any more. It then raises an alarm until its node is restarted.

**Wrong guess.** A model that tested the fix started that machine 10 s late, and there was no alarm. The others had given the note's number to a new term.
So the note now has a hash of the run that led. That still missed the alarm once the others had gone beyond both the note's term and its position.
So from level 6, a vacancy in the route keeps the last term before it, and where that ended. A machine that voted for a later commit knows that it was lost, however many terms have passed.
A machine that has been replaced opens no replica, and raises no alarm.

**Rejected.** Waiting for whatever one machine had synced. A leader's last write often reaches no follower, so one lost disk would then need `trust-disks`.

**Cost.** As for bug 503.

**Test.** `tests/log/test_returning_late.py`, and the cases "same term" in `tests/log/test_remembered_commits.py`. The planted bug `a_leader_noting_nothing` lost no event any more,
because the new note caught it. The planted bugs now run without that note.
