# Refusals come late, and the history check passes a silent gateway

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "overload".
- **How it shows:** On a node that is short of CPU, a 429 can take more than the promised second, and the history check
  does not notice requests that get no answer at all.
- **Suspected cause:** not established for the late refusals. `checks/history/check_floods.py` times only the answers
  that came.
- **Test:** `tests/known_bugs/test_113_late_refusals.py`, expected to fail. One test floods three nodes on one core, and
  is not strict. The other gives the check a flood that nobody answered.
