# Bug 858: cold archives left a silent zone too soon, and waited for a node that took no files

- **Found by:** a model that wrote none of the code.
- **How it showed:** with `gone_after` at an hour, a zone stopped and a leader restarted. The zone's archive was on other machines 17 s later.
  And after a holder's death, an archive had two copies for the whole 80 s, since its new home had a closed peer port.
- **Cause:** a new leader knows no homes, so it took the first offer, which leaves out nodes that are down. And a repair had only that one target.
- **Fix:** while a holder is down, a period's first homes take only the files that lack copies or are being drained. A repair passes over a home whose last attempt failed, and uses a replica until that home takes the file.
- **What failed:** the first version gave such a period no homes at all. Another model showed that a repair then waited for the dead replica.
- **Cost:** newly cold days wait for that node, for at most `gone_after`. A repair can copy a file twice.
- **Test:** both in `tests/storage/test_cold_homes.py` fail without the fix.
