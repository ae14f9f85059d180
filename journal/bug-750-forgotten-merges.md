# Bug 750: `trust-disks` lost archives that the forgotten records had merged

**Found by** a model that wrote none of the code. A home went back by 82 s, and 1,000 events were gone that had been saved and archived before the time in status. The stripes' machines had no fault.

**Cause.** The lost records held compaction's `Rewrite`s, and the holders had deleted the inputs on their word. The surviving log listed only those inputs.
The merged archives had every record, but went to `salvage/`. [Bug 502's fix](bug-502-status-named-too-late-a-time.md) allowed for a forgotten step, and not for a forgotten merge.
Any file that lies apart from the log's own replicas can go that way: those of stripes, of history nodes and of the bucket.

**Fix.** A leader whose log has accepted a loss has absent archives written again from the unlisted ones in `salvage/` and the bucket (`slowpath/salvaging.py`). A record keeps its position through merges.
So it takes the records of the lost files' share, minutes and positions that no listed archive holds, and publishes them only if their number is exactly right. Blocks are then rebuilt as ever.

**What failed.** The first version trusted that number too far, which another model showed within minutes (bug 752, never released). An archive that is merged after a loss spans the given-up positions,
so 1,000 given-up events replaced its 1,000 saved ones. Those positions are now left out, and nothing is written while a given-up or unreadable archive's records could pass for the lost ones.

| Rejected, on paper | Why |
|---|---|
| Delete merged files only once every replica has the record | One dead machine would fill the disks, and a snapshot would lose the same. |
| Name an earlier time in status | A merge can reach back by days, and the records are still there. |
| Publish the merged files whole | They also hold positions that the log has given up. |

**Cost.** Nothing, unless a loss was accepted. Those minutes get 503 until their archives are written. It needs level 6.

**What remains.** One node must find all records of a group of overlapping archives. It doesn't if they were merged on different trios, if a merge dropped expired records,
if lost archives of overlapping shares interleave,
or if some of the records lie in positions whose cursors an earlier loss has given up. The files then stay absent, and status names them as before.
`tests/known_bugs/test_750_merge_dropped_expired_records.py` shows the second case.

**Test.** Both cases of `tests/simulator/fleet/test_forgotten_merges.py` fail without the fix. They compare every column of every record.
`tests/slowpath/test_carving.py` covers the bucket, and records that are missing or listed elsewhere.
