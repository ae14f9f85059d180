# The documents promise less than the product should

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** The guarantees have caveats for overload, hanging plugins, disks that go back and wrong clocks,
  where the six promises should hold without them.
- **Suspected cause:** the open bugs behind each caveat were documented instead of fixed.
- **Test:** `tests/known_bugs/test_120_docs_promise_less.py`, expected to fail. It passes once the caveats are gone,
  which only their fixes may bring about. It knows only these wordings.
