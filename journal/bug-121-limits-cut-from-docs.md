# Limits that still hold were cut from the manual

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** A sender's memory queue is lost at a crash, a cut-off node accepts a retired secret, and audits
  can't catch a plugin's bug. The manual doesn't say so.
- **Suspected cause:** the sentences went when the manual was shortened.
- **Test:** `tests/known_bugs/test_121_limits_cut_from_docs.py`, expected to fail. It looks for a sentence with each
  limit's key words.
