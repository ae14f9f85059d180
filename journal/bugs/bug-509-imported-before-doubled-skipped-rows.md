# Bug 509: `--imported-before` counted again the rows that 0.4.0 had left out

- **Found by:** a model that wrote none of the code.
- **How it showed:** a report repeated the last 500 rows of another, and 0.4.0 imported it with `--lookalikes skip`. After the
  upgrade, those rows counted again.
- **Cause:** the flag took every row as either logged under its own id or new. Nothing records which rows were left out.
- **Fix:** such a file's rows are looked up in the log before they are taken. A row is rejected if its id is missing, and an event
  of another file has the same main fields. The comparison is exact, and no row is skipped without a message.
- **Other options:** taking every row after the last logged one as new would double a file whose end was left out. Asking the user
  fails because few remember an old flag. Neither was built.
- **Cost:** one search of the file's minutes. Sending 500,000 rows of 1,501 advertisers took 6.7 and 8.1 s with it, and 1.8 and
  2.1 s the next time, on a shared machine.
  A new event that equals another file's in every compared field is rejected too, and
  needs a file of its own. An ingest token can test guesses about imported events of those times.
- **Edited rows:** 0.4.0 also left out rows whose time or campaign had been edited, and those are like no event. Once one row of a file is
  found under another id, every row that the log lacks is now rejected, unless it follows all the found ones, in the file and in time.
  So a row of such a file that was rejected for another reason can't be mended in place either.
  One chance likeness is enough: a model that tested this had 99 of 100 correct new rows rejected. That stays, since it is reported and a salt
  recovers them, while a double count is silent and permanent. Any threshold would be a guess. The message no longer claims that rows were left out.
- **No fix is possible** for an edited row that does follow them, or whose file repeats no row exactly. Take file A, and file B whose last row is an edited copy
  of one of A's. In one history 0.4.0 skips that row. In the other it imports B without the row, and a new event with the same text is appended later.
  Files, log and flags are the same, and the right counts differ by one. Refusing both would end `--imported-before` for every file that has grown.
  Nothing is looked up below level 6, or by 0.5.0's loader.
- **Test:** `tests/loading/test_unrecorded_rows.py`, with the real 0.4.0.
  `tests/known_bugs/test_509_edited_rows_that_were_skipped.py` shows the edited last row.
- **Later:** closed by [copies of sources](../an-imports-duplicates.md#sources-after-a-loss-509-510). The lookups and their tests are gone.
