# One reader went from exact back to provisional

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** `counts()` between a stream's messages gave an exact window, and the stream's next message gave it
  as provisional.
- **Cause:** buffered messages were not compared with the reader's cursor.
- **Fix:** a message behind the cursor makes the stream reconnect after that cursor.
- **Test:** `tests/client/test_reader_order.py`.
- **Options and cost:** Skipping the message would lose its windows, since later ones hold only changes. Each
  reconnection resends the range. The first message after one is compared with the cursor of its request, not with polls
  that overlap it: else a thread that polls without pause could starve the stream.
