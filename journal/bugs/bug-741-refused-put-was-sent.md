# Bug 741: an event that `put` refused on a full disk was sent

- **Found by:** a model that wrote none of the code.
- **How it showed:** 9 events were taken, and 10 counted.
- **Cause:** a short write stayed in the queue's file. If it lacked only its line end, it passed its checksum. Otherwise it was reported as rejected.
- **Fix:** the file is cut back to its length before the write. That needs no room.
- **Cost:** none. If the disk refuses that too, the event may still be sent, and a repeated `put` of it counts once.
- **Test:** `tests/client/test_full_disk.py`.
