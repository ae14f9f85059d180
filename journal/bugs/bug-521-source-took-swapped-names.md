# Bug 521: a source was taken with two columns' names swapped

- **Found by:** a model that wrote none of the code.
- **How it showed:** a corrected file had `floor,price` for `price,floor`. It was taken, and the sum fitted neither version.
- **Cause:** ids cover cells and not names, and whole events were compared only if a flag differed.
- **Fix:** the fingerprint notes a digest of the header. If that differs, or 0.5.0 noted none, the digest of whole events must
  agree.
- **What failed:** the fixes of 517, 520 and 522 change events, and so changed that digest. The first version left such files
  unchecked, and would still have refused them when another flag was added. Now the digest is always of the events as 0.5.0 made
  them.
- **Cost:** with `--make-ids`, JSON and Parquet are converted twice. A text table is only if its events may differ.
- **Found in the fix,** by a model that wrote none of it: under `--drop-unmapped` the digest lacks the summed column. Then any
  other header is refused.
- **Test:** `tests/loading/test_unchanged_sources.py`, in which the real 0.5.0 takes turns with this release.
