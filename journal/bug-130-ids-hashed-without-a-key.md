# Ids are hashed without a key

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Ids are hashed without a secret key, so the holder of an ingest token could craft an id that makes
  another event look like a duplicate.
- **Suspected cause:** `id_keys` is plain XXH3. Whether a crafted collision gives more than sending the same id does has
  not been worked out.
- **Test:** `tests/known_bugs/test_130_ids_hashed_without_a_key.py`, expected to fail. It crafts no collision. It shows
  that two clusters with different secrets store the same index for one event.
