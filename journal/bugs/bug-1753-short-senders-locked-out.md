# Under TLS, a lasting overload locked most senders of short bodies out

- **Status:** fixed before any release had it, by a revert. It cost time, and every count was right.
- **Cause:** once refusals had cost too much, [any refusal ended its connection](../cheap-refusals.md#each-change). In 0.6.0 only that of a body over 16 KiB did.
  Short bodies overload a gateway only when their senders are thousands, and handshakes get a twentieth of its time. So they waited for a handshake, timed out without a 429, and began again. Those that kept their connections got all the capacity.
- **Fix:** senders of bodies up to 16 KiB keep their connections again.
- **Test:** `test_under_tls_a_sender_is_turned_away_once_refused_bodies_have_cost_too_much` in `tests/gateway/test_bulk.py`, as it was before

These are `benchmarks.backlog --tls --cores 1 --events 45 --seconds 20`, with bodies of 14 KB. A probe, which was not kept, noted each sender's longest time without a save.
Each pair ran once and at the same time, on separate cores of a crowded machine.

| Senders | Short senders | Thousands saved a second | Attempts that timed out | Senders with nothing saved for 15 s | A light sender's wait: typical; longest, s |
|---|---|---|---|---|---|
| 6,000 | Are turned away | 159 | 23,117 | 4,674 | 0.17; 4.4 |
| 6,000 | Stay, as at `d1aea9c2` | 151 | 0 | 0 | 0.54; 2.0 |
| 9,000 | Are turned away | 140 | 33,240 | 7,586 | 0.18; 8.7 |
| 9,000 | **Stay: kept** | 139 | 0 | 214 | 0.75; 2.9 |

**The cost** is a light sender's typical wait, which is three to four times as long. The gain in throughput that had been the reason did not show in these pairs.
