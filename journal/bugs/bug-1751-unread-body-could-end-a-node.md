# A lack of memory while looking at an unread body would have ended the node

- **Status:** fixed before any release had it. It was found by reading, and shown with an injected error.
- **Cause:** an error in one connection's input ends only that connection. [The look at unread bodies](../cheap-refusals.md) went around that guard, and an error in a callback of the loop ends the node.
  That path runs only in an overload, when memory is most likely to be short.
- **Fix:** it goes through the same guard.
- **Test:** `test_a_lack_of_memory_ends_only_that_connection` in `tests/gateway/test_unread.py`
