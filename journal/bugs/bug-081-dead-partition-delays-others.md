# A dead partition delayed other advertisers' retries

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** one failed request put healthy events behind minutes of backlog.
- **Cause:** all retries shared one queue and one backoff.
- **Fix:** what a gateway refuses on a retry moves to a fourth backlog with its own requests, and for 10 s that
  advertiser's leftovers go straight there.
- **Test:** `tests/client/test_dead_partition.py`.
- **Options and cost:** Newest first was rejected, since the dead partition's new events compete, and a file for each
  advertiser because there may be thousands. The queue has a new folder, `refused`, with files of the same format; 0.3.0
  would not read it. A healthy advertiser that is refused twice, as under overload, still shares the last backlog with
  the dead partition.
