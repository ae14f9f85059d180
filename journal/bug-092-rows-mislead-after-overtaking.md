# Both rows mislead after a block overtakes a replay

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** On the operators' page, after a block has overtaken a staged replay, the block's row claims to lift
  the replay's rules, and the replay's row suggests that they apply to new traffic.
- **Suspected cause:** `#baseOf` in `admin/replays.js` takes a replay that corrected only history for the rules in
  force.
- **Test:** `tests/known_bugs/test_092_rows_mislead_after_overtaking.py`, expected to fail. It covers the block's row.
