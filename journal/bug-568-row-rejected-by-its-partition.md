# Bug 568: a row that only its partition rejected could not be mended

- **Found by:** a model that wrote none of the code.
- **How it showed:** a row beside a lost archive was rejected, yet counted as taken. The mended file was refused as edited.
- **Cause:** the loader knew only which times partition 0 admits.
- **Fix:** it asks each new row's partition for its floor and its lost minutes, and rejects such rows before the source is
  recorded. Freeing a row after the cluster's answer would be unsafe, since a rival import may have had it accepted.
- **Cost:** one request for each partition. Nothing is sent while one of those has no leader.
- **Still open:** a row stays taken if it expires, or its archive is given up, between the question and the sending. So do the
  rows that 0.5.0 took.
- **Test:** `tests/loading/test_unrecorded_rows.py`.
  `tests/known_bugs/test_568_rejected_row_stays_taken.py` shows the archive that is given up.
