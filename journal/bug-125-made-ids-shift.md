# `import --make-ids` counts rows again after one is deleted

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** `import --make-ids` bills a file's rows again if you import it again after deleting, editing or
  moving a row.
- **Suspected cause:** an id holds the row's number and a hash of the file's first row (`loading/rowids.py`).
- **Test:** `tests/known_bugs/test_125_made_ids_shift.py`, expected to fail.
