# A change of folder ended a sender

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** with `queue_dir="queue"`, after `os.chdir`.
- **Cause:** the path stayed relative.
- **Fix:** it is made absolute when the queue opens.
- **Test:** `tests/client/test_queue_folder.py`.
- **Options and cost:** None.
