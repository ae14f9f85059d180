# Bug 563: rows counted twice when a source grew to overlap another

- **Found by:** a model that wrote none of the code.
- **How it showed:** rows that had been imported as one source were appended to another, and 8 rows counted as 12.
- **Cause:** only new sources were compared with the others. A known source can't take a salt, so a refusal would have been for
  good.
- **Fix:** growth is refused if it makes two sources of the same salt overlap for the first time. `--apart-from` declares that
  they differ.
- **Other options:** comparing sources of different salts would refuse the daily logs of servers that follow the manual.
- **Cost:** a log whose last rows reach into the next log's time needs that flag, if the next was imported first.
- **What failed:** the first version never compared two sources again once they overlapped, or seemed to through a widened span. Now the claim states the
  times of its new rows, and those are compared. The flag covers one import, and the source notes whom it grew into. Files of one command
  whose spans were widened need the flag too, if one later grows alone.
- **What is no bug:** a salt, or one command for several files, declares that their rows are different events. Two servers can log the same text
  in the same second, so nothing could tell such a row from an appended copy. Sources that came to overlap under 0.5.0 are treated so too.
- **Found in the fix,** by a model that wrote none of it: the flag made an import hang at a leader of 0.5.0. Both the flag and
  the check now need level 6.
- **Test:** `tests/loading/test_source_registry.py` and `tests/loading/test_unrecorded_rows.py`.
