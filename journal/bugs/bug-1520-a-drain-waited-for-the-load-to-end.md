# Bug 1520: a drain waited for the load to end

- **Found by:** the history check, `--seed 1520 --spread --duration 180`, on 16 cores with a load of 60 to 90. `add-and-drain` did not end within 150 s. No answer was wrong.
- **Cause:** the leaving node's files still had three copies, so copying them was a move, and moves pause while a node is overloaded. The drain ended once the load had.
- **Wrong guess:** that [not waiting for third copies](../steps-that-overlap.md) had caused it. The code from before that change failed alike, in a run at the same time.
- **Fix:** a file that leaves a drained node is copied at the pace of repairs, which have a guaranteed share. The same seed's drain then ended under load, in one run at a load of about 70.
- **Test:** `test_a_drain_goes_on_while_moves_are_paused` in `tests/storage/test_files.py`.
