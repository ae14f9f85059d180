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

**What remained.** No count was right once a merge had dropped expired records, and the argument from the origin failed for scattered archives, for records
on several nodes and after a second loss. An archive of the same share, minutes and positions that had been given up also stopped the search.

## The third fix

The plan was a footer that lists a merge's outputs, and each input's name and kept rows. On paper it fails for a chain: if A is merged into X, and X into Y, then Y names only X,
and X is deleted. Each footer would have to carry all its ancestors, which is 2,880 for a day of steps. Outputs are also not known in advance once merges are bounded in memory.

So the count is made right instead, which needs no proof of descent:

| Case | Now |
|---|---|
| An archive lies across the floor | Merges drop only whole days, so an archive of one day loses nothing. The manual already allowed records to outlast retention by a day. |
| An archive spans several days | The record that publishes it gives the rows and last minute of each day, and the timeline keeps those. The search owes only the unexpired days. Without those numbers, a merge drops only whole periods of 8 days. |
| An overlapping archive was given up | It is sought together with the lost ones, and [listed again](../giving-up-deletes-nothing.md). Failing that, only merges that were planned after it was given up are searched. |

**What failed.** The numbers were first a field of `FileRef`. Checkpoints pack those without trimming, so release 0.6.0 could not have read them.
The first version also dropped only whole periods, which needed numbers only for scattered archives. An existing test objected: a quiet cluster with a short retention would have kept addresses for 8 days more.

**Cost.** A merge keeps expired records for up to a day, as an unmerged file does. `test_expired_records_are_not_carried_into_merged_files` demanded the minute, and now demands the day.
A new archive of several days has its times read once more. A partition lists a few dozen of those.

**Test.** Five more in `tests/slowpath/test_carving.py`, and one in `tests/simulator/fleet/test_given_up.py`. None ran on real processes.

## What no program can tell apart

These concern files that earlier releases merged. A lost archive had three records, and `salvage/` has a merged file with one, the newest.

| The evidence lacks | One history | The other |
|---|---|---|
| An origin (level 5 and below) | The merge took the lost archive, and dropped two expired records. | The file is an unpublished merge of two of the lost archive's three parts. The third part's record has not expired. |
| Ancestors (release 0.6.0), for a scattered archive | Two records had expired, and the merge wrote one file. | One had expired. The merge wrote two files, and the other one was on a disk that is gone. |

`test_earlier_releases_left_the_same_evidence_of_an_expired_record_and_of_a_missing_one` builds both pairs. The log's rows, minutes and positions are equal, and the merged files are equal byte for byte.
Publishing would be right in one history, and would silently lose a saved event in the other. So the archive stays absent, and status names it.
The other old cases have the same shape, though no test builds them: a count that falls short, and nothing that says whether expiry or a missing file is the cause.
Likewise, a merge from before an overlapping archive was given up can hold either archive's records, unless the count for both together is right.

The third fix's counts by day were replaced before any release: see [bug 1240](bug-1240-part-of-the-floors-day.md). The limits above hold only for merges by 0.6.0 or earlier, which name no ancestors.
