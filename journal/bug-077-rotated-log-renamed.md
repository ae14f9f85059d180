# `kestrel send` of a rotated log counts shipped pixels again

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** `kestrel send` of a log that a shipper had partly delivered counts those events again under a
  cleaned name, if a name has odd spaces or accents. Pass `--verbatim`.
- **Suspected cause:** `send` cleans names and the API doesn't, and the recipe in `docs/shippers.md` omits `--verbatim`.
- **Test:** `tests/known_bugs/test_077_rotated_log_renamed.py`, expected to fail.
