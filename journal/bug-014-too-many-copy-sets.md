# History is spread over so many sets of nodes that a large failure takes some

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** On very large clusters, losing many machines at once can take a day's raw records: with 5% of 1,000
  machines, the calculated chance is 29%.
- **Suspected cause:** each partition and day picks its three history nodes independently (`control/homes.py`).
- **Test:** `tests/known_bugs/test_014_too_many_copy_sets.py`, expected to fail. It calculates the chance from the sets
  that the real placement picks.
