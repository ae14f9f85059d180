# Evidence and breakdowns starve on a machine that other programs fill

- **Status:** open. It costs only time.
- **Found by** the history check, whose last reads [took over 120 s](../the-whole-networks-counts.md#under-faults) at a load average of 100.
- **Cause:** breakdowns have idle priority, and evidence has a niceness of 15. That keeps them behind live counting, but also behind every other program.
  Beside three spinning processes, those workers' priorities got 3 to 6% of what one rival did, in four runs.
  Both also pause while the node's loop keeps waiting for a core, whoever causes that.
- **Not every such read shows it.** Beside four rivals, a breakdown of 100,000 events took 1.2 and 2.6 s, and no less at ordinary priority. One record's evidence took 0.05 s in a worker that was already running.
  So a read has to need real CPU time, or a new worker.
- **Test:** `tests/known_bugs/test_1672_waited_for_reads_starve.py`

## Left to try

Steps begin at idle priority, and [compete after 2 s](../pacing-by-one-signal.md). A read that a client waits for could do the same. But without privileges a process can't raise its priority again, and
any advertiser can ask for breakdowns, so they could then take a share of the cores from live counting. That trade-off has not been measured.

By the scheduler's weights, the fifth that the test asks for needs a niceness of 7 or less. Such a worker would take a sixth of a core that it shares with its node, and a leader hands over once it loses a fifth
([bug 1592](bug-1592-slow-by-its-own-workers.md)). So the priorities were left as they are.
