# Slow readers freeze the same advertiser's fast one

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving".
- **How it shows:** A few slow readers of a very large advertiser's stream can hold back its fast readers for tens of
  seconds.
- **Suspected cause:** the limit on unread bytes is shared by an advertiser's streams (`serving/streaming.py`).
- **Test:** `tests/known_bugs/test_104_slow_readers_block_fast_one.py`, expected to fail. It depends on the size of the
  sockets' buffers, so it is not strict.
