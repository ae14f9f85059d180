# One TLS write that found no memory silenced a link between nodes

- **Status:** fixed before any release had it between nodes. It cost time, and lost nothing.
- **Found** by reading [the native layer for peers](../cheaper-loops.md#peers-records-in-native-code). It was reproduced by capping the address space and using up the heap for one message.
  None of the next 29 messages arrived, over 6 s with memory to spare, and the connection stayed open. With uvloop's layer they did.
- **Cause:** OpenSSL takes a buffer for each write. If it gets none, the session fails for good and sends no alert. The code left it to "whoever reads" to close the socket, but a peer that hears nothing sends nothing.
  A client's connection went silent in the same way, until the client gave up.
  And if Python found no memory between a long frame's pieces, the error reached the caller, and the peer took the next frames for the rest.
- **Fix:** a failed write ends the socket's input, as the other side's closing alert does, so its reader closes it. A frame that can't be written whole ends its connection.
- **Tests:** `test_a_write_that_finds_no_memory_ends_the_connection` in `tests/net/test_encryption.py`, and the last in `tests/gateway/test_bulk.py`.

Two smaller faults were beside it. Where Python hides its OpenSSL, a peer's closing alert raised a `TypeError`, since a transport's socket has no `shutdown`.
And each connection whose certificate was refused stayed in a cycle with its error, until the next collection.
