# Bug 563: rows counted twice when a source grew to overlap another

- **Found by:** a model that wrote none of the code.
- **How it showed:** rows that had been imported as one source were appended to another, and 8 rows counted as 12.
- **Cause:** only new sources were compared with the others. A known source can't take a salt, so a refusal would have been for
  good.
- **Fix:** growth is refused if it makes two sources of the same salt overlap for the first time. `--apart-from` declares that
  they differ, and is needed once.
- **Other options:** comparing sources of different salts would refuse the daily logs of servers that follow the manual.
- **Cost:** a log whose last rows reach into the next log's time needs that flag, if the next was imported first.
- **Still open:** sources that were declared to differ aren't compared again. Nor are those that only seem to overlap, because a
  full registry has widened their spans.
- **Found in the fix,** by a model that wrote none of it: the flag made an import hang at a leader of 0.5.0. Both the flag and
  the check now need level 6.
- **Test:** `tests/loading/test_source_registry.py` and `tests/loading/test_unrecorded_rows.py`.
  `tests/known_bugs/test_563_sources_not_compared.py` shows both open cases.
