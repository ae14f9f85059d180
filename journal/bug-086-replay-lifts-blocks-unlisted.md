# "New replay" lifts past blocks without listing them

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** On the operators' page, a new replay or an undo can lift blocks that were in force in the replayed
  minutes without listing them.
- **Suspected cause:** `admin/rules.js` compares with the epoch in force, not with the replayed minutes' rules.
- **Test:** `tests/known_bugs/test_086_replay_lifts_blocks_unlisted.py`, expected to fail.
