# A sender's backlog delays live senders on a busy machine

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** On a busy machine, senders that flush a backlog can delay other senders' live events by up to 9 s.
- **Suspected cause:** not established. `python -m benchmarks.front backlog` gave 9 s on a busy machine, and 0.7 s on an
  idle one.
- **Test:** `tests/known_bugs/test_117_backlog_delays_live_senders.py`, expected to fail. Three nodes share one core
  with a busy program, and a light sender must be served within 3 s. It depends on the machine, so it is not strict.
