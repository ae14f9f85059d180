# Bug 560: a source that had only grown was refused as edited

- **Found by:** a model that wrote none of the code.
- **How it showed:** 20 rows had a spare comma, and the 200 appended ones had none. Or the times were ISO hours, and one appended
  row had milliseconds.
- **Cause:** a row's verdict depended on later rows: on the usual width, and on whether Arrow could read every time of a batch.
- **Fix:** a taken row stays taken whatever the usual width is now. A file without a header takes its delimiter and width from its
  taken rows. The slow way of reading times takes ISO hours too.
- **What failed:** the commonest width of the taken rows changes once more rows are taken, which the test showed. It is now the
  least.
- **Cost:** none was measured.
- **Test:** `tests/loading/test_unchanged_sources.py`.
