# Bug 2283: an object under `userAgent` rejected its event

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** with any mapping flag, `import` took 0 of 100 such events.
- **Cause:** the fix of bug 2065 read that key like one that a flag names, which must be text or a number.
- **Fix:** unless a flag names it, JSON's `userAgent` fills `user_agent` only where it is text or a number and that field has no value. Otherwise it stays an unknown field, as a nested Parquet column does.
- **Cost:** one more pass over that key's values. It was not timed.
- **Test:** `test_a_parsed_user_agent_stays_an_unknown_field` in `tests/loading/test_damaged_names.py`.
- **What remains:** nothing known.
