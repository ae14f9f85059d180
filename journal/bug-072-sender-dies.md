# A sender stops for good after a passing error

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** The Python client's sender stops for good after a moment without file descriptors or disk space, or
  one 404 from a proxy.
- **Suspected cause:** any error but overload or an outage ends its background task (`client/sender.py`,
  `client/delivery.py`).
- **Test:** `tests/known_bugs/test_072_sender_dies.py`, expected to fail.
