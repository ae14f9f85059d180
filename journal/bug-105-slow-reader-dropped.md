# A slow but steady reader is dropped as stalled

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving".
- **How it shows:** A reader that takes a steady 48 KiB/s or less is dropped as stalled, so it can't finish a large
  download.
- **Suspected cause:** progress is judged by writes to the socket, whose large buffer makes room only rarely
  (`http/responder.py`).
- **Test:** `tests/known_bugs/test_105_slow_reader_dropped.py`, expected to fail. It depends on the size of the sockets'
  buffers, so it is not strict.
