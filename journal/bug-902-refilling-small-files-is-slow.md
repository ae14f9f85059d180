# Bug 902: an emptied disk gets its small files back slowly (open)

- **Found by:** the history check, in the run that was made to profile [bug 865](bug-865-verifying-takes-minutes.md).
- **How it showed:** after 28 minutes, `disks-by-wait` did not replace its three disks within 150 s, at a load of about 55 on 32 cores. The third was nearly full again. Nothing was lost. In the next run, at a load of 26, it took about 130 s. At the start of a run it takes 35 to 45 s.
- **Cause, in part:** resizes had left 1,600 files for 57 MiB, and a node fetched about 60 a second. A sync took 1 ms, so the disk is not the limit. `Holdings._repair` waits for each round of eight files, and each file takes several turns of threads and of the pacer. Those were not timed apart. The check also spent 5 to 10 s on emptying each folder, which held 27,000 files: every restart begins the wait before replaced files are deleted again.
- **Tried:** merging the archives of retired shares at once left 336 of 787, on a backup. It was not tried under faults.
- **Fix:** none yet.
- **Tests:** `tests/known_bugs/test_902_refilling_small_files.py` has one for each cause, expected to fail. One slow file holds up 192 of 200. Seven resizes leave 240 events in 32 archives. A replaced file outlasts 60 answers if the node restarts after every sixth. None times a refill.
