# Bug 902: an emptied disk gets its small files back slowly (partly fixed)

- **Found by:** the history check, in the run that was made to profile [bug 865](bug-865-verifying-takes-minutes.md).
- **How it showed:** after 28 minutes, `disks-by-wait` did not replace its three disks within 150 s, at a load of about 55 on 32 cores. The third was nearly full again. Nothing was lost. In the next run, at a load of 26, it took about 130 s. At the start of a run it takes 35 to 45 s.
- **Cause, in part:** resizes had left 1,600 files for 57 MiB, and a node fetched about 60 a second. A sync took 1 ms, so the disk is not the limit. `Holdings._repair` waits for each round of eight files, and each file takes several turns of threads and of the pacer. Those were not timed apart. The check also spent 5 to 10 s on emptying each folder, which held 27,000 files: every restart begins the wait before replaced files are deleted again.
- **Tried:** merging the archives of retired shares at once left 336 of 787, on a backup. It was not tried under faults.
- **Fix:** repairs no longer go in rounds, and one call brings up to 64 small files or 4 MiB. What such a call doesn't bring is fetched singly, as before. The batches need level 7.
- **Measured:** three nodes in one process, on a shared ext4 disk at a load of 11 to 27. One node refills 1,600 files of 37 kB, three times each.

  | | Turns of a thread | Files a second | MiB/s |
  |---|---|---|---|
  | Before | 8,000 | 355 to 421 | 13 to 15 |
  | In batches | 122 | 675 to 735 | 24 to 26 |
  | Also starting all writes before the first sync (not kept) | 122 | 793 to 822 | 28 to 29 |
  | The same bytes in 25 files | 225 | | 183 to 323 |

- **Wrong guess:** that the turns were nearly all of the cost. Now it is one sync for each file: a bare loop wrote and synced 520 to 850 such files a second on that disk. So small files still don't come at the speed
  of their bytes. Starting the writes early gained little, under another load, and would have changed each step's copies. One `syncfs` for a batch was not tried, since it also waits for every other file of the disk.
- **What remains:** there should be fewer files. `tests/known_bugs/test_902_refilling_small_files.py` shows two causes, and is expected to fail. Seven resizes leave 240 events in 32 archives.
  A replaced file outlasts 60 answers if the node restarts after every sixth.
- **Test:** `tests/storage/test_refilling.py` counts the calls. The history check's case was not run again.
