# Bug 502: `trust-disks` lost events from before the time that status named

**Found by** a model that wrote none of the code. A home lost its newest records, and 1,000 events went that were saved 8 s before the time in status.
Their cursors and receipts looked sound, which [bug 391's fix](bug-391-home-goes-back-before-a-resize.md) had ended already.

**Cause.** Status named the end of the surviving log. A home's log holds no impressions, and its stripes drop theirs on the word of a `Cutover`.
If that record is lost, so is everything after the last `Cutover` that survives. An operator who had events sent again from the named time missed those.

**Fix.** A replica of a partition that has been spread vouches only for the time up to which it has archived (`Replica.vouched_time`).
Its timeline may trail its log, so the published layout also counts as a sign of stripes.

| Rejected, on paper | Why |
|---|---|
| Release a stripe's log only once all three replicas of the home have the `Cutover` | With one machine down, the stripes' logs would fill the disks. Disks that go back would lose the same. |
| Adopt the forgotten archives | They carry positions that the home has given up, and nothing vouches for which of them were published. One log gives its own up too. |

**Cost.** The named time is earlier than it need be if a restarted replica has yet to apply its last steps. Resending more is harmless.

**Wrong guess.** The first version lowered the time only on the replica that stood for election. An empty one then hid what the others knew. Each now sends its own.

**Test.** Both cases of `test_status_names_a_time_before_every_event_that_a_forgotten_step_takes_along` in `tests/simulator/test_recovering_stripes.py`.
