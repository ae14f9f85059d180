# Bug 865: verifying a small invoice takes minutes

- **Found by:** the history check, twice: seed 5 with `--etcd --spread --partitions 2 --rate 1000 --faults disasters --duration 1700`.
- **How it showed:** once the load had ended, 20 calls of `verify` took from under 1 s to 66 s. Three got no answer in 120 s, and four more were cut off. So the check never read five advertisers' logs.
- **Cause:** each adjusted period was recounted by itself. Late events make small archives span many minutes, so each of 30 periods read much the same 140 files, in six passes. Six such invoices share one worker, which gets under half of a core on a busy machine. A third run, made for the profile, had no timeout: its slowest call took 39 s.
- **Fix:** periods that follow each other are recounted together, up to about 500,000 records. Each still gets the samples of a recount of its own, and is compared by itself. If some have expired, the run is halved until only those are left out.

  | Seconds of CPU for those six invoices, on a backup from the end of the run | One measurement each |
  |---|---|
  | Before | 92 |
  | Periods together | 45, with the same counts |
  | Also merging the archives of retired shares at once | 37. Not kept: it would add merges just after each resize. |

  Two thirds of the rest is the plain recount. One sample for all periods would save most of that, but would check less.
- **The same run on the fixed code** passed. It answered all 24 calls, the slowest in 46 s. That is no better than the third run, so only the measurement on one backup shows the gain.
- **Wrong guesses:**
  - That compaction had stopped. The partitions listed 437 and 350 archives: resizes had made 15 shares, which are merged apart, and each keeps its unfilled tiers until its day is quiet. The disks held up to 3,400 a partition, since a restart begins the wait before a replaced file is deleted again. Those were nearly all gone four minutes after the last fault.
  - That a load of 100 alone had starved the worker. The second run had a load of about 20 on 32 cores.
- **Cost:** a plain recount of small periods holds up to 64,000 events at once, where it held 16,000. Periods with gaps between them, or with different epochs, are still read apart.
- **Test:** `tests/billing/test_verifying.py`. For 31 periods, Kestrel's reader opened one row group 61 times. It may now do so four times.
