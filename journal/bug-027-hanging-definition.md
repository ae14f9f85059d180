# One event on which a plugin's definition hangs stops all saving

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "exact".
- **How it shows:** One event on which a plugin's counting definition hangs stops saving for every advertiser, not only
  for its partition.
- **Suspected cause:** a definition runs on the node's event loop without limits, as does a custom rule once it has been
  screened.
- **Test:** `tests/known_bugs/test_027_hanging_definition.py`, expected to fail.
