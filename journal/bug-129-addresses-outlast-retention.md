# Users' addresses outlast retention in files that were set aside

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Raw records, with users' addresses, outlast retention in `salvage/`, in `log/*.unreadable`, in
  objects that the log doesn't name, and in a former `--archive`. Delete those yourself.
- **Suspected cause:** garbage collection looks only at `files/` and at the objects that the log dropped.
- **Test:** `tests/known_bugs/test_129_addresses_outlast_retention.py`, expected to fail. It covers `salvage/`.
