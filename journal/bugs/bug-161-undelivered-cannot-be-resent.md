# Undelivered events could not be sent again

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** `send`, `put` and `offer` refused `Undelivered.events`, and a client with two senders handed back
  only one's.
- **Cause:** they took only mappings, and the second sender's error replaced the first's.
- **Fix:** they take an event's JSON in bytes too, checked and put on one line. The client's `close` raises one error
  with all events.
- **Test:** `tests/client/test_queue_folder.py`.
- **Options and cost:** Turning `events` into mappings would break programs that parse them.
