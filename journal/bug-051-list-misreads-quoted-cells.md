# Block lists with several columns misread quoted cells

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "inputs".
- **How it shows:** In a block list with several columns, quoted cells can be dropped or keep their quotes, with no
  error, so those publishers stay billed.
- **Suspected cause:** comments and quotes are handled differently in tables than in plain lists (`cli/listfile.py`).
- **Test:** `tests/known_bugs/test_051_list_misreads_quoted_cells.py`, expected to fail.
