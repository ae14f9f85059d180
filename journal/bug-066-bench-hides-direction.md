# The benchmark can't say how counts were wrong

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** One overloaded benchmark on 96 machines had 26 wrong groups of counts, which was blamed on pending
  events and has not been repeated. The benchmark can't say whether such counts were too high or too low.
- **Suspected cause:** the ledger holds only checksums (`bench/ledger.py`), and the benchmark stops waiting for pending
  events at a deadline.
- **Test:** `tests/known_bugs/test_066_bench_hides_direction.py`, expected to fail. It covers the report's lack of a
  direction. The wrong counts themselves have no test, as they did not repeat.
