# The history check was eased after failing runs

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** The history check excuses a pause that lands after its resume, gives the feed two passes for a
  change, and lets status advise `trust-disks` after a lack of memory.
- **Suspected cause:** each was allowed when a run failed on it, and its bug stayed.
- **Test:** `tests/known_bugs/test_122_checks_were_eased.py`, expected to fail. It covers the pause and the feed, with
  doctored records that the check should fail.
