# Bug 873: an upgraded `--restoring` cluster could neither restore nor finish its upgrade

Found by a model that wrote none of the code.

**How it showed.** `restore` asked for `finish-upgrade`, which got 503 until the restore had ended.

**Cause.** The restore's lock refused `/v1/upgrade/finish`, and also `/v1/drain-check`, which `cluster drain` calls first.

**Fix.** Both are open. Neither reads nor writes events.

**Cost.** None.

**Test.** The second of `tests/backup/test_during_an_upgrade.py`.
