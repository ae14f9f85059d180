# Bug 2475: a window's version fell during faults

**Open. The cause is unknown.**

- **Found by** CI, in which `tests/bench/test_faults.py::test_every_count_is_right_through_each_fault` failed once, on 32 busy cores. It had passed in the two runs before.
- **How it showed:** the benchmark's seed was 63126776910669, with a delay, lost packets, a slow disk, a slow CPU, a freeze and a cut zone in turn. No count was wrong, but one reader saw this, against promise P2:

  ```text
  a0 2027-01-10T20:14:00Z fell from provisional 5986 to provisional 5927
  a0 2027-01-10T20:15:00Z fell from provisional 5986 to provisional 5927
  ```

- **What is known:** the text comes from `check_order`, so the reader was a stream or a query, and not a polling dashboard. It doesn't say which, or when. An open minute's version is the log's position, so the reader got an older snapshot after a newer one.
  Leaders changed several times in that run. Nobody knows whether 0.7.0 has the bug.
- **Read, and no fault seen:** a stream's resumption (`check_cursor`), its heartbeats while it lacks events, the cache's labels, and `_Publisher`. That is no proof.
- **Leads:**
  1. A confirmed read from a new leader that has not yet applied all that the old one had shown.
  2. The benchmark's stream resumes from its last cursor, and not its highest. That differs only if a stream's cursor can fall, which would be a bug too.
  3. Fetches that lack a round now wait apart from the others, so they can be answered in another order.
- **Next:** have `check_order` name the reader, its gateway and the time, and repeat that run on crowded cores.
- **Test:** none shows it every time, so it has no expected failure. The test above is unchanged, and can fail again.
