# The documents contradict each other

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Some documents contradict each other, for example on how long a busy gateway collects events, and on
  whether a restore revives revoked tokens. The README's throughput figures lack their conditions.
- **Suspected cause:** pages were changed one at a time.
- **Test:** `tests/known_bugs/test_119_docs_contradict.py`, expected to fail. It looks for pairs of sentences that can't
  both be true, and passes once none is left. It knows only these wordings.
