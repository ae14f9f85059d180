# A dead partition delays a sender's other advertisers

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** While a partition is down and its events pile up in the Python sender, a healthy advertiser's event
  that needs a second try can wait for minutes.
- **Suspected cause:** all retries share one queue, and each request for the dead partition waits for a leader
  (`client/sender.py`).
- **Test:** `tests/known_bugs/test_081_dead_partition_delays_others.py`, expected to fail.
