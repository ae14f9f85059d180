# A pixel with a slash in a name was not counted

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** nginx answered 404, also for `%2F`.
- **Cause:** nginx decodes a path before it matches locations.
- **Fix:** such a request is split while still encoded, and passed to a second server on loopback as one path with
  another separator. That decodes and logs it.
- **Test:** `tests/docs/test_shippers.py`, in the real programs.
- **Options and cost:** Logging encoded names and decoding in syslog-ng was rejected: a rotated log sent by hand would
  count under other names. Only these requests pay for a second hop. A name with `..` between slashes is
  [bug 215](bug-215-pixel-with-dot-segments.md).
