# Bug 874: just after a restore, `GET /v1/settings` gave the wrong settings

Found by a model that wrote none of the code.

**How it showed.** For half a second, `counts_retention` read 100d for 400d. Nothing expired.

**Cause.** The restore stored the backup's last change of settings only if that had added types. Otherwise a leader stored it after the cluster had
opened.

**Fix.** It stores any change.

**Cost.** One write to the metadata store.

**Test.** `tests/configure/test_restored_settings.py`.
