# Ordinary polls get neither gzip nor an `ETag`

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving".
- **How it shows:** Polls of the last hour for an advertiser with 40 or more campaigns may get neither gzip nor an
  `ETag`.
- **Suspected cause:** larger answers take a path that adds neither (`serving/poll.py`).
- **Test:** `tests/known_bugs/test_109_poll_without_gzip_or_etag.py`, expected to fail.
