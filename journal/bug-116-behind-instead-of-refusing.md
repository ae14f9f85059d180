# Past its capacity, a cluster falls behind instead of refusing

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Past its capacity a cluster can fall 7 to 20 s behind while it refuses almost nothing. Counts stay
  right.
- **Suspected cause:** not established. In the recorded runs the queue may have been in the senders.
- **Test:** `tests/known_bugs/test_116_behind_instead_of_refusing.py`, expected to fail. Three nodes on one core get
  more than they can save, and each request must end within 3 s. It depends on the machine, so it is not strict.
