# Bug 566: a snapshot with memory stays dangerous until a reboot

**Status:** open. No fix was built.

**Found by** a model that wrote none of the code, from the limit in [a second crash](second-crash.md).

**Cause.** The note in memory goes back with the disk, and a restarted process believes it. If the leader dies before that replica has caught up,
a record that only those two held is lost, unless the witness has it.

| Option, on paper | Verdict |
|---|---|
| Name the note after the hypervisor's generation id | It can't be tested without a hypervisor. It would not cover the process that the snapshot brings back, which is believed without any note. |
| [The note of commits](bug-503-newer-note-ignored.md) | It goes back too, and the third replica never saw that commit. |
| Stop believing notes | That brings back bug 375, an outage after two ordinary faults, for the sake of a procedure that the manual forbids. |

**Test.** `test_a_note_that_went_back_with_its_disk_proves_nothing` in `tests/known_bugs/test_012_nothing_remembers_a_commit.py`, expected to fail.
