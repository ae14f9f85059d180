# Bug 568: a row that only its partition rejected could not be mended

- **Found by:** a model that wrote none of the code.
- **How it showed:** a row beside a lost archive was rejected, yet counted as taken. The mended file was refused as edited.
- **Cause:** the loader knew only which times partition 0 admits.
- **Fix:** it asks each new row's partition for its floor and its lost minutes, and rejects such rows before the source is
  recorded. Freeing a row after the cluster's answer would be unsafe, since a rival import may have had it accepted.
- **Cost:** one request for each partition. Nothing is sent while one of those has no leader.
- **What that left:** a row stayed taken if it expired, or its archive was given up, between the question and the sending.
- **Second fix:** the import gives such rows back after sending, if it knows that nobody saved them. The source notes which import made its
  version, and forgets that when any other claims it, also one of 0.5.0. A batch with a lost answer frees nothing, since an earlier copy may count.
  The hashes of new rows wait in the temporary file, at about 16 bytes each, and the first repeat of an import costs one more record.
- **What can't be freed:** after a rival, a lost answer or a kill, and for rows that 0.5.0 took, nothing shows whether the row was saved: its raw
  records are gone, while its count may still be billed. Such a row is rightly taken, and changing it is refused.
- **Test:** `tests/loading/test_unrecorded_rows.py`, and `tests/loading/test_source_histories.py` with rivals and lost answers.
