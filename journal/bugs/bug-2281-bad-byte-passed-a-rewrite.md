# Bug 2281: a name with a bad byte was accepted if its line was rewritten

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** a Latin-1 producer sent the key `userAgent`. Its ids `ä1` and `ö1` became one, so 100 clicks counted as 50.
- **Cause:** a bad byte becomes half a surrogate pair, for the cluster to reject. Renaming a key or changing a field wrote U+FFFD in its place, which is valid.
- **Fix:** a line with half a pair in its id, advertiser or campaign is not rewritten, so the cluster rejects it.
- **Cost:** one more search of each line that is rewritten. It was not timed.
- **Test:** `test_renaming_a_key_hides_no_bad_byte_in_a_name` in `tests/loading/test_damaged_names.py`.
- **What remains:** nothing known.
