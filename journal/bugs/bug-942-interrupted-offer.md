# Bug 942: an interrupted `offer` harmed other events

- **Found by:** a model that wrote none of the code, as files and descriptors left behind. Reproducing that showed more.
- **How it showed:** a signal handler raised amid a third of 4,000 calls of `offer`, and the program went on. The sender rejected five sound events, and then stopped with a `KeyError`. 1,398 events that it had taken were not delivered.
- **Cause:** sealing a batch took several steps. In between, it could be queued twice, or the next batch could be written to its file. A new file could also lack an owner, and so stay.
- **Fix:** a batch is queued in one step, and any exception seals it. A file has its owner before it is opened.
- **Measured:** the same program then delivered all 2,865 events that it had taken, and left no file.
- **What remains:** an exception just as `os.open` returns leaks that descriptor. That program, with batches of 300 bytes, ended with 631 more open.
- **Test:** `tests/client/test_offering.py` interrupts `offer` at each call in turn.
