# A steady stream of long bodies was held back like a backlog, and then all senders fell behind

- **Status:** fixed before any release had it.
- **Found by** a model that wrote none of the code, in the model of one gateway on virtual time. It was not run on real nodes.
- **How it showed:** live senders of short bodies and of 100 KB ones used 80% of a gateway, whose commits took 0.14 s, as on slow disks. Requests were answered up to 1.9 s after they were due, against 0.3 s with the window of 0.6.0.
  At 95%, with commits of 0.1 s, 112 of 1,317 requests with long bodies were refused, against none.
- **Cause:** [long bodies yielded](../live-before-backlogs.md) whenever the gateway was over 70% busy and short ones came often. Their window then covers 0.075 to 0.15 s of work, less the short ones in flight.
  With slower commits that left one body at a time. Distance was allowed for, but disks were not.
- **Fix:** they yield only while they ask for more than the whole usual window, counting those that wait. A crowd's backlog does that at once.
- **Test:** `test_a_steady_stream_of_long_bodies_is_no_backlog_even_if_commits_are_slow`, in `tests/gateway/test_live_beside_a_backlog.py`.

| The longest delay in the model, s | Always yielding | Never | Only a backlog (chosen) |
|---|---|---|---|
| A steady 80%, with commits of 0.14 s; six seeds | 1.8 to 1.9 | 0.2 to 0.3 | 0.2 to 0.3 |
| A steady 92% | 2.7 to 3.4 | 0.3 in five, and **2.3** | 0.3 in five, and **2.3** |
| Beside a backlog of 400 senders; two seeds | 0.64, 0.56 | Over 1, in the first | 0.64, 0.56 |

I first wrote the test with 92% by a wrong sum. Its second seed failed with refusals, exactly as it does when long bodies never yield. So slow commits near the capacity have a cause of their own, which I did not trace.

**The cost:** a backlog whose senders keep less than the window in flight, which is at least 3 MiB, no longer yields. It is treated as in 0.6.0.
