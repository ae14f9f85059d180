# One `client.reader` goes from exact back to provisional

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** A `client.reader` can give a window as exact and then as provisional, if you call `counts()` between
  the messages of its `stream()`.
- **Suspected cause:** the stream's buffered messages are passed on without comparing them with the reader's cursor
  (`client/reader.py`).
- **Test:** `tests/known_bugs/test_056_reader_goes_back.py`, expected to fail.
