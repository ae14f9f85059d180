# What a leaked admin token issued outlives its revocation

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Tokens that a leaked admin token issued stay valid when it is revoked, and the list of them can be
  incomplete.
- **Suspected cause:** revoking only lists the descendants that were recorded (`gateway/issuing.py`).
- **Test:** `tests/known_bugs/test_128_issued_tokens_outlive_issuer.py`, expected to fail.
