# A sender died of a passing error

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** after a moment without descriptors or disk space, or with a proxy's 404, every `put` raised.
- **Cause:** any error in a background task ended them all.
- **Fix:** only a gateway's own refusal of the token is final. Other answers are retried, a batch that can't be read is
  tried again by itself, and a failed sync is repeated. A queue file that someone deleted is reported to `on_rejected`.
- **Test:** `tests/client/test_passing_errors.py`.
- **Options and cost:** A sender with a wrong address now retries, and `flush` names the answer when it times out.
  `send` still raises at once. An unreadable batch waits outside the slots for requests, so that a bad file can't stop
  the rest.
