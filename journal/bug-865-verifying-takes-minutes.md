# Bug 865: verifying a small invoice takes minutes (open)

- **Found by:** the history check, twice: seed 5 with `--etcd --spread --partitions 2 --rate 1000 --faults disasters --duration 1700`.
- **How it showed:** once the load had ended, 20 calls of `verify` took from under 1 s to 66 s. Three got no answer in 120 s, and four more were cut off. So the check never read five advertisers' logs.
- **Cause:** not profiled. The time grew with the periods that the invoice adjusts, and all unanswered ones had over 30. Each period is recounted by itself. Each partition had about 1,000 archives, for under a million events.
- **Wrong guess:** that a load of 100 had starved the worker, which runs at idle priority. The second run had a load of about 20 on 32 cores.
- **Fix and test:** none yet.
