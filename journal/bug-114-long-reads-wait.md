# In a flood of long reads, many get neither an answer nor a 429

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving".
- **How it shows:** In a flood of long reads, some get neither an answer nor a 429 for over 10 s.
- **Suspected cause:** the workers' queue is bounded by number, not by time (`workers/fair.py`), and a late refusal
  becomes endless retries (`serving/reads.py`).
- **Test:** `tests/known_bugs/test_114_long_reads_wait.py`, expected to fail. It covers the queue, on one core. A faster
  core could pass, so it is not strict.
