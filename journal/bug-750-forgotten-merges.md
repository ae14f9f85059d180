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

**Test.** The first test of `tests/simulator/fleet/test_forgotten_merges.py` fails without the fix. It compares every column of every record.
`tests/slowpath/test_carving.py` covers the bucket, and records that are missing or listed elsewhere.

## The second fix

The first left four cases. Three had one cause: a merged file didn't say where it came from. Its footer now has an *origin*: the log's position at the merge, the first minute that it kept, and its share.

| Case | Now |
|---|---|
| No one node has all the records | Each node writes those that the nodes before it lacked, and the leader publishes them together if the sum is right. |
| The merge dropped expired records, so no number is right | Merges take whole archives. So a file that has one record of an archive that was listed at its origin has all the unexpired ones. The log's own floor must have reached the merge's. |
| Lost archives of overlapping shares interleave | The origin names the share. |
| An earlier loss gave up cursors among the records' positions | Those positions are left out only of files from before that loss. |

**Rejected, on paper:** merges that keep expired records. That is simpler, but would keep users' addresses longer in every cluster, for the sake of a disaster.

**What failed.** A record was skipped if an earlier file held it, even if it had not been taken from there. The test of the fourth case showed that.

**Cost.** One more field in each merged archive's footer. A joint attempt that falls short writes its files in vain, so it is repeated only once the nodes' finds change.

**Test.** The first case is in `test_forgotten_merges.py`, and the others in `test_carving.py`. None of the four was run on real processes.

**What remains.** The files stay absent, and status names them as before, in these cases:

- A merge dropped expired records, and the archive was scattered over several periods, or its group's records are on several nodes, or another loss came between, or no record is clearly its own.
- An archive of the same share, minutes and positions has been given up.
- The last three cases above, if the merge was made below level 6.

`tests/known_bugs/test_750_scattered_archive_with_expired_records.py` shows the first, and `test_750_merge_before_the_upgrade_is_finished.py` the last, for expired records.
