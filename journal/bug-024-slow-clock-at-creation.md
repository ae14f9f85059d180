# One slow clock at a cluster's creation stops partitions

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** If one machine's clock is days behind when a cluster is created, partitions can refuse events, also
  after it has been set right.
- **Suspected cause:** a new log takes its first time from two clocks, and the right time then looks like a long gap
  (`learn` in `log/replica.py`).
- **Test:** `tests/known_bugs/test_024_slow_clock_at_creation.py`, expected to fail. It depends on which follower
  answers first, so it tries several seeds of the simulator.
